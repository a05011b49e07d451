# What a new leader does first

## Question

With 100,000 edges on three machines, the two epochs after a power loss took [8 to 9 s](where-the-time-goes.md#100-epochs-through-faults-on-three-machines), against a goal of 5. Which work takes the survivors' cores in those seconds, and does deferring it meet the goal? One machine can show the work, but not the time: its cores are shared by 21 coordinators and the load.
