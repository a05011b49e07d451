# K41: three eBPF subtests failed on Linux 6.12

Known from an earlier run on Debian's 6.12.100. I ran the package's tests under QEMU's software emulation, with bonds, VLANs, Geneve, GRE and IPsec, and without the statistical tests that are too slow there.

| Kernel | Result |
| --- | --- |
| 6.12.100 | The same three subtests fail. Two are generic XDP with `xdp.frags`, whose answers are marked. In the third, the kernel does not split the test's buffers. |
| 6.12.124 | All pass, without a change to those tests, so the causes were in the kernel. |

Debian 12 has no kernel between 6.1 and 6.12, so the documented minimum of 6.6 is still untested. A later search found none in conda-forge either, which has only headers. No test shows this as an expected failure, since no failure is known on a kernel that is available.

The run also found a fault in one of my changes. Clang merged two additions of the program into one at a variable offset, which the verifier of 7.3 accepts and that of 6.12 refuses without `CAP_PERFMON`. A volatile load keeps them apart. `TestRequiresOnlyDocumentedCapabilities` shows it, on that kernel only.

## Two refusals by older verifiers

Debian's 6.1.197 has no TCX, so I expected it to show only the start-up error. But the programs are loaded before they are attached, and its verifier refused both. The kernels between 6.1 and 6.12 probably share these faults, so the edge may not have started on the documented minimum.

| Program | Refusal | Cause | Fix |
| --- | --- | --- | --- |
| TCX, without `CAP_PERFMON` | `attempt to corrupt spilled pointer on stack` | Clang stored 32 bits to a stack slot that held a scalar. The kernel's commit ab125ed3ec1c began to refuse that, and a later one allowed it again. | Two barriers, and offsets that are read from the cursor again, leave no such store. |
| XDP, also as root | `invalid access to map value ... size=0` | That verifier derives no range from `length != 0`. | `limit_length` clamps `length - 1`, and then adds 1. |

The first was also reported as `missing privilege`. The verifier's `EACCES` is now `missing kernel feature`.

On 6.1.197, both programs now load with only `CAP_BPF` and `CAP_NET_ADMIN`, and the edge fails at the attachment with `tcx not supported (requires >= v6.6)`. `TestObjectStoresOnlyWholeStackSlots` shows the first fault on any kernel. `TestProgramsPassTheVerifier` can show the second only on an old one. No cost is expected, since the programs spill less; they were not timed. No kernel from 6.2 to 6.11 has run them. A last search of Debian 12's packages again showed only 6.1 and 6.12.

## A lead about IPsec

The review of the inputs suspected that packets which are never decrypted build up credit, for which the program then skips others. With `esp4_offload`, 400 packets of an unknown SPI did make it skip the next 400 that GRO had decrypted. The comparison with the interface's counters reported exactly that loss, so the answer was partial and its bounds held; `TestCountsIPsecPacketsOnce` now checks it. I found nothing in the program's helpers that tells a packet decrypted by GRO from one on its second pass.
