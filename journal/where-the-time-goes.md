# Where the time goes in `global`

## Question

Do three 8-core machines answer for the 100,000 edges of `global` within 2.5 s and 21 core-seconds an epoch, over the worldwide network, and which phase is furthest from its limit? One machine cannot tell: 21 coordinators and 300,000 connections then share its cores, memory and disk with the load, replication costs no network, and no machine can lose power alone.
