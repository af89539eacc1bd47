# Status names an alert that never fires

Status: open.

**Found by** the tester of operations.

**How it shows.** One node of four has a wrong `--control`. Its problem in `status --json` names `CascadeControlStoreUnusable`, which never becomes pending. Only `CascadeControlMemberDown` does, although no member is down.

**Cause.** `examineControl` names that alert for each node, while its rule needs most nodes. By the code, the same goes for an unfinished rebuild of one group among several.
`OwnAlerts` also calls neither `examineHosts` nor `examineMachines`. So "only three hosts are left" and "it shares a machine" name `CascadeNeedsAttention`, and never raise it.

**A fix to try.** Name and count `CascadeNeedsAttention` while only a minority cannot use the store, and call `examineHosts` in `OwnAlerts`. A node cannot see a shared machine in its own status.

**Test.** `TestOneNodeThatIsCutFromTheStoreNamesAnAlertThatFires`, which is expected to fail.
