# Two slow conflict exports blocked every other export

An independent test of exports read two of them at 100 KB/s. A third export that matched nothing did not finish, and neither did
`backup restore`, which runs an export every 5 s.

Each export reserved 16 MiB of the exports' 32 MiB before it knew the size of its first page, and held whole pages while its client read.

A first page of up to 16 KiB now needs no reservation. Bodies are loaded in slices of 1 MiB or one record, and in half of the exports'
memory each export holds only one reservation (`ExportBudget`). It costs a second read of a first page above 16 KiB, and at small heaps an
export reads 12 partitions at a time instead of 23. Larger exports still wait while about a dozen clients stall at one node.

Test: `ConflictApiIT.stalledExportsBlockNoOtherExport`.
