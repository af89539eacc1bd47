# A byte of urgent data left the next command unread

Status: fixed.

The tester who compared with Valkey found it. A command behind a byte that was sent with `MSG_OOB` had no answer in 14 tries of 15.

The poller takes a read that does not fill its buffer as proof that the socket is empty. But a read also stops at an urgent byte, and no further event comes.

The poller now watches `EPOLLPRI`. A socket that has had that event looks for input before it parks, which costs only such a socket one system call.

Test: `TestInputBehindAnUrgentByteKeepsASocketFromParking`.
