# Short pipelines of reads were shed early

Status: fixed.

The tester of Redis clients had a tenth of the reads shed, with 4,000 waiting on a node whose limit is 16,384.

Any window of more than eight reads took room for 256.

It now takes room for the commands in hand, up to that number. More reads can therefore wait at once.

`TestAShortPipelineOfReadsTakesLittleRoom` shows it.
