# K18: reads of large values from the tables can stall a node (open)

**Found by** the fault tests of 0.4.0. A model reproduced it on 0.6.0 with `LargeColdValuesIT` and `--memory 2g`, on 4 busy CPUs.

**How it shows.** Pipelined reads of 8 MiB values that have left the log get `NOQUORUM`. No answer is wrong, and no node exits.

**Cause.** The two `storage-read-large` threads allocate arrays of 8 MiB faster than ZGC frees a heap of 512 MiB. Each node had 130 allocation stalls of up to 630 ms, which stop every thread that allocates.
Each read allocates the value twice: RocksDB returns the row, and `RowCodec.decodeValue` copies the value out of it.

**Not fixed.** No fix was tried for 0.6.0. [Earlier attempts](faults-of-0.4.0.md), with reads into native memory or a fixed heap, did not end the stalls. The serial collector, which nodes of up to 512m use, passes.

**Test.** `ResourceBoundTest.repeatedReadsOfALargeColdValueReuseTheirMemory` is expected to fail. It shows the allocation, and not the stall.
