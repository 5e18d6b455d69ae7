# Two checks had become weaker

**Found by** a review of the journal and the code (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Stored files of format 1, which `4346c72` opened, were refused | 9a3c00db removed the reader and the samples, as "never released" | `Format2Reader` reads the unpacked values too, and the samples are back unchanged | `FormatCompatibilityTest`, `DataDirectoryCompatibilityTest` |
| `PartitionModel` accepted any limit of open orders that the cluster announced | The limit follows the replicas' memory, which a load generator does not know | It must reach the configured one or 200,000, which the least memory of a replica holds | `CorruptedHistoryTest` |

A wrong limit above 200,000 still passed the model, until [a later fix](bug-checker-excuses.md).

**Cost.** None.
