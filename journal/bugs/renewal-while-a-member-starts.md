# A renewal could end a control member that was starting

Status: fixed.

**Found by** `TestTheAuthorityIsReplacedUnderLoad`, once, on a busy machine.

**How it showed.** A member restarted its etcd to trust a new authority, the certificates were renewed in that second, and it exited with "private key does not match public key".

**Cause.** etcd opens the file of the identity twice, for the certificate and for the key. Replacing the file at once does not make the two reads agree. A connection that meets this is merely made again, but the client port is set up only once.

**Fix.** If etcd fails in a run during which the credentials changed, the member starts it again. A failure with unchanged credentials still ends the process.

**Cost.** A lasting failure that follows a renewal is reported one start later.

**Test.** `TestAMemberSurvivesARenewalWhileItStarts`. It closes the port, since the moment between the reads cannot be aimed at.
