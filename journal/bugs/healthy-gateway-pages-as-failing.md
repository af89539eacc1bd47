# A healthy gateway paged the operator as failing

Status: fixed.

**Found by** the tester of operations.

**How it showed.** Clients subscribed to, blocked on or cached a new name each second. No command failed, but the gateway counted `UNAVAILABLE`, and `CascadeGatewayFailing` fired.

**Cause.** A feed cancels its waiting request whenever its channels or keys change, and `countedRouter.Do` counted that as a failure.

**Fix.** A listening request that was cancelled is not counted. One that fails by itself still is. That costs a comparison.

**Test.** `TestAFeedsWithdrawnRequestIsNoFailure`.
