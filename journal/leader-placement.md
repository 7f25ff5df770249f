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
