# A script that called `KEYS` started over without end while keys expired

Status: fixed.

The tester of limits found it. In a database of 150,000 keys, of which 500 expired each second, the usual script that deletes by a pattern failed 8 times of 10, and held up the database's writes for 3 s.
Another tester met the same with one `DEL` of 10,000 expiring keys, which now takes 0.1 s.

A write that had found a key due logged the delete, and was evaluated again. A listing takes long enough for another key to fall due.

The evaluation now stands, since to it those keys were absent already. Only a condition on a key's last deletion could tell the difference, and that now counts a due key as deleted.
A long write may also remove 6,250 due fields before it has to start over, where it could remove 256.

It saves an evaluation for each write that meets a due key. The script now succeeded 5 times of 5, and other writes waited at most 0.2 s.

Tests: `TestW1AWriteThatFindsAKeyDueIsNotEvaluatedAgain` and `TestADueKeyCountsAsDeletedOnce`.
