# Where the time goes with 100,000 phones

## Question

One machine holds two cells of real processes, so it cannot show what limits 100 cells: the replicas' cores, the origins' connections, or
the phones' hosts. A run of `crowd` with 100,000 processes, of which 45,000 run at once, on five replicas of 4 cores answers that. It needs
one host of 4 cores per cell, and enough origins to fill the caches in minutes. A run with two cells checks the scripts first.
