# A sampled recording aimed LOCAL reads at nodes without the shard

Status: fixed.

A recording of 3,000 nodes with `--sample 8` failed `enough`, because no LOCAL scan through the Go client succeeded. The recorder drew
the node from the holders of all eight shards, and a node without the shard rightly answers NOCOPY.

With a sample, four in five LOCAL reads now go to a holder of their own shard, and the rest to any node as before. The checker is
unchanged. `TestMostLocalReadsOfASampleGoToAHolder` covers the choice.
