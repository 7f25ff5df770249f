# Leader placement

## Problem

At five sites, a leader at the most distant one raised p50 from 85–105 ms to 165 ms, for as long as nothing failed.

## Options

| Rule | Why not |
|---|---|
| Suspect a leader that is beyond one's own quorum | Every leader is distant for some voter, and f liars amplify that one SUSPECT for ever |
| The leader hands over by itself | A distant liar stays |
| Round trips from status echoes | A peer can claim a longer holding time and seem close |
| Back off after each move, and reset after another kind of view change | A liar that gets the lead hands over, and so resets it |
| **Nonce pings, ranks over published distances, a quorum's consent, a token bucket** | Chosen |

## Wrong guess

Three samples and a fixed margin of 8 ms looked sufficient. With one-way delays drawn from 1 to 30 ms, at least 10 of 423 seeds
moved a leader that was as good as any other. With eight samples, and twice the measured jitter added to the margin,
none of 8,000 runs did.

## Confirmation by new samples

About one seed in 100,000 still moved a good leader. The minimum of eight samples is noisy, the jitter estimated from the same eight can
be low by chance, and a second evaluation saw the same samples. A margin of four times the jitter hid a real gain in
`TestLeadMovesFromADistantSiteOnce`. Now a voter that sees a gain pings with every status for 2 s, which replaces all 16 samples, and the gain
must persist throughout. A move takes a second longer.

| 4,000 idle runs of 12 s, 4 replicas, delays of 1 to 30 ms | Some voter asks for a move | Two voters do |
|---|---|---|
| Two evaluations | 3 | 1 |
| Three, with new samples | 0 | 0 |

## Measurements

The first leader is at the most distant of [five real sites](gray-failures.md#at-five-sites). The lead moved once, within 7 s of the start, in four runs of four.

| p50, ms | 14 s after the start | With the next leader, which is well placed |
|---|---|---|
| 446c0b1 | 160; 158 | 86; 89; 88 |
| Before the longer wait for relays | 115; 119 | 106; 114 |
| With it | 103; 92 | 107; 97 |

The rule picks the second site, which is central to the voters, and 446c0b1's next leader is at the first, with the busiest firms. That and the
relays are the likely reasons for the remaining 15 ms; they were not measured apart. Weighing origins by their traffic was not tried.

`go test ./internal/testing/simulation -run '^$' -bench LeaderPlacement -benchtime 1x` gives 59, 57 and 57 ms after a central, a peripheral and a distant first leader.
