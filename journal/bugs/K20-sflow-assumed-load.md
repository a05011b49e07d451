# K20: the assumed load of an exporter was no bound

Known from the manual, and reproduced by the review of the known bugs.

## How it showed

Beside an exporter with 120 packets, one with 40,000 was unknown or sent no flow samples. The edge was covered, with an upper bound of 120.

## Cause

An exporter of unknown load was assumed to have the load of all others. The same guess served for one that had not been heard since the start, one that started within the epoch, and a listed interface that no sample had named.

## Fix

An unknown sender adds what its samples state, and 4 samples more. A forged one can thus widen the bounds, which the first design avoided, but still changes no estimate. An exporter that starts late is bounded by its own load in the rest of the epoch. One without flow samples stays degraded once its interface counters have measured an interval. In all other cases the epoch is missing.

A stopped exporter keeps its recent load as the bound. That is an assumption too, but a measured one, and the alternative discards every other exporter's counts for as long as one switch is off.

## Test and cost

`TestUnmeasuredExporterIsMissingOrBounded`, and `TestUnknownSenderAltersNoCount`, which used to require that stated rates do not enter the bound. Epochs that were degraded are now missing: up to 30 s after a start with an idle exporter or listed port, up to 60 s if it has no `default_rate`, and until the operator acts if an expected exporter is dead at the start.
