# Baselines of alerts

## Problem

One rule sized for the largest customer missed 10,000 packets/s on a customer that normally gets 1. A table of thresholds serves 10,000 customers, but someone must keep it, and it cannot follow the time of day.
