# A file of over 16 MiB was written without its condition

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** It was found by reading. In a test, the second creation of such a file replaced the first.

**Cause.** The S3 client sends it in parts, and leaves the condition out of the last step, where S3 tests it.

**Fix.** The depot takes the steps itself.

**Cost.** None.

**Test.** `TestAnUploadInPartsKeepsItsCondition`.
