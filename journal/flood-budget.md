# The uplink budget

## Problem

With 100,000 spoofed packets/s on each of 300 edges (`flood-all`, seed 71), summaries grew from 3.0 MB an epoch to 121 MB in the first epoch, and stayed at 63 MB. Only `summary_bytes` limited them, and it limits one edge.
