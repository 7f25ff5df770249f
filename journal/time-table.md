# Where the time goes

## The questions that one machine cannot answer

On one machine, 31 replicas share 32 cores, so every figure there is the sum of their CPU time. The speed targets are for 4 cores a firm and round trips of 20 ms.

1. In which stage does a payment wait, without a fault and with ten replicas away?
2. What do the machines do during a rejoin, and why are the last ones last?
3. What limits 40,000 instant payments a second?

The smallest cluster that answers them has 31 machines, because the quorum, the number of messages and the busiest firm's share all depend on that number.
