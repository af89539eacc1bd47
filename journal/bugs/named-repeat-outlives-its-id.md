# A repeat that began within two minutes applied twice

Status: fixed.

The tester of clients repeated an increment under its `RequestID` after 117 s, while the client was cut off for 8 s. About half of the repeats that met the cut counted again.

A shard kept ids for two minutes, and a call may try for one. The promise counts until the repeat begins, so the two had to be added. Ids are now kept for three minutes.

They take about 40% more memory and room, and a new member has as much more to index. The rate from which a primary slows writes for their sake is a quarter lower.

`TestAReceiptOutlastsTheLastRepeat` shows it.
