# Scans of sample rows

## Problem

A top 10 by three fields over a day took 0.8 to 1.1 s for one customer, against a goal of 0.3 s. The top networks of one provider over 30 days extrapolated to 4 s, against 2 s.

The benchmark had also hidden a cost. It repeated two minutes, so a day of the fleet had 8,000 keys where a real one has a million. It now gives each row of each minute its own source prefix and ephemeral port.
