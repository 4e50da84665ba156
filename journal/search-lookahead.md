# Searching for old rows one entry ahead

## The question for separate machines
At 250,000 requests a second, [one 32-core machine](where-the-time-goes.md#ten-times-the-load-on-one-machine) has no spare cores: its load generators are 0.91 busy before any trouble, and the leaders wait for a core a third of the time.
So it cannot say whether the servers carry that load for five minutes once the searches have left the leaders' loops, nor what fills next.
The smallest cluster that answers it has a machine for each of the 18 replicas, one for each 10,000 to 12,000 requests a second of a region's gateways, and 20 for the load.
