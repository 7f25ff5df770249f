# Monitoring ignored a voted `status_interval`

Found by independent tests of monitoring and of upgrades. After a vote for 2 s, healthy replicas were unready in half of the samples. After a vote from 3 s down to 100 ms, a restart was approved for 3.6 s beside a paused peer.

The monitor's window and the gateway's check of ordering took the interval from genesis. Both now follow the newest epoch; the monitor's timer is reset at the change, so a shorter
interval applies at once. Sessions already followed the epoch. There is no cost.

Tests: `TestClaimsExpireAfterTheCurrentWindow`, `TestMonitorFollowsTheVotedStatusInterval`.

**Independent check.** The change was read, and the reproduction of the approved restart passes again.
