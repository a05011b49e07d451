# The first epoch and the reserve
