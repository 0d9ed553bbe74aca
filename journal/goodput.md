# Goodput under overload

## Questions for many machines

1. Why does acceptance collapse on 30 relays at the new year's load, while the mean relay is half idle, and which changes prevent that?
   Its 33,000 phones alone need over 50 cores. The model has one cell, and leaves out handshakes, the flood's own work and the scheduler.
2. Do `new-year.toml` and `volunteers.toml` with its files meet their goals at a scale of 0.03?
