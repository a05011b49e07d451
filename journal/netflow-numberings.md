# Learning an exporter's numbering

## Problem

Exporters disagree on what a sequence number counts. The edge knew four IPFIX numberings, and kept one at a time: it changed to another as soon as one pair of datagrams fitted only that. This failed in both directions. Two lost datagrams passed for a change (inputs-16), and two swapped ones made the late one an overlap (inputs-5). Open vSwitch, VPP, Huawei and H3C were never complete (reports-6 to 8), and each added numbering would have hidden more loss.

## Options

| Option | Result |
| --- | --- |
| A key that declares the numbering | Not built. Every such exporter is missing by default, and few operators know the answer. |
| One numbering, with a count of confirming pairs | Not built. A wrong choice has already discarded the gaps of the right one, so it cannot be undone. |
| Read every datagram by every numbering, each with its own gaps and a penalty | Chosen. A change of choice loses no evidence. |

A gap costs 2 until it is filled, and a number that is used twice costs 8. Each bit by which a numbering differs from the stored one costs 2, and the stored one wins ties, so one gap is a loss and the second of a kind is a dialect. A candidate that is 24 behind is deleted until the exporter restarts.

## Wrong guesses

- With 3 for each bit, softflowd's numbering, which has two bits, tied with the standard after eight datagrams with reordering.
- A template with its own NetFlow 9 counter filled the false gap that the first data datagram had opened, as a late datagram would. The model test showed that. A jump between the two kinds of datagram that no loss or reordering explains now costs as much as an overlap.

## What remains

Datagrams of 4, 4 and 5 records from softflowd have exactly the numbers of a standard exporter that has lost one record. [Its templates](bugs/r5-K13-first-gap-of-softflowd.md) now select its numbering. The other dialects can have one marked gap at an edge's first start.
