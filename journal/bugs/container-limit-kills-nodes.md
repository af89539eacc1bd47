# A node in a small container was killed once its cache filled

Status: fixed.

**Cause.** `--memory` was 768 MiB by default, whatever the cgroup allowed.

**Fix.** The default follows the limit. [The journal](../containers.md#memory) has the figures and the options.

**Tests.** `TestMemoryLimitsAreFound`, `TestMemoryFitsTheContainer`, and the test of the manifests, which gives real processes a mock of their cgroups.
