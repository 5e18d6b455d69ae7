# Recoveries on a full disk exceeded the memory budget

**Found by** an independent tester (a model).

**How it showed.** Each replica that could not store its checkpoint grew by 14 to 22 MiB/s, and a machine's four nodes passed 1,374 MiB.

**Cause.** Each transfer attempt starts new threads, and each thread that touched a file allocated a native buffer of 1 MiB. Only a
garbage collection frees those, and the heap was too quiet to cause one.

**Fix.** `TransferBuffers` hands the buffer of an ended thread to the next new one. Reusing the transfer's threads would have fixed
this loop only, whereas repeated loads and bulk connections start threads too.

**Cost.** Buffers are never freed, so a process keeps as many as it once used at the same time.

**Test.** `TransferBuffersTest`: 64 short threads took 64 MiB before the fix.
