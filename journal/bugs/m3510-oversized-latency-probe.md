# M3510: a latency probe closed a participant's connection

- **Found by** an independent test of the core.
- **Symptom.** A participant with a round trip of 50 ms sent batches of 500 payments. Replicas closed its connection 3 times in 150 batches, and counted invalid input.
- **Cause.** Requests were cut into Submits in two places. The probe's cut counted only requests, and so put up to 256 KiB into one frame. A participant's limit is 32 KiB.
- **Fix.** `sendCalls` cuts by count and size, for the origin, for hedges and for probes.
- **Test.** `TestLatencyProbeEndsEachSubmitAtTheSizeLimit` saw a Submit of over 157 KB without the fix. The run on real processes now closes no connection.
- **Cost.** A probe takes one signature for each 15 KiB, or 64 KiB for a replica's member, as the original requests do.
