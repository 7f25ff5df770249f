package governance

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// refusalsAfterAFlood is the outcome of a rotation, by protocol version, after unauthorized actions of the same member.
var refusalsAfterAFlood = map[protocol.Version]Refusal{protocol.Version5: RefusalRateLimit, protocol.Version6: RefusalNone}

func TestLeakedKeyOfAParticipantDoesNotDelayItsRotationFromVersion6(t *testing.T) {
	for version, expected := range refusalsAfterAFlood {
		for keySlot := range protocol.KeysPerParticipant {
			f, _ := newParticipantFixture(t)
			f.context.Committee.Version = version
			admission := f.newAdmission(1)
			f.proposeChange(admission, 0, 1, 2, 3)
			keys, rotation := admission.Applicants[0].Keys, f.newKeyChange(KindRotate, firstParticipant)
			incomplete := &Change{Kind: KindRotate, Member: firstParticipant, Entry: rotation.Entry}
			for range 4 * rotationAttemptBurst {
				for _, change := range []*Change{rotation, incomplete} {
					refusal := f.executeWithKey(protocol.GetParticipantKey(0, keySlot), keys.Clients[keySlot], change)
					require.Equal(t, refusal == RefusalUnauthorized || refusal == RefusalRateLimit, true)
				}
			}
			require.Equal(t, f.executeAsParticipant(keys.Authority, rotation), expected)
		}
	}
}

func TestLeakedKeyOfAVoterDoesNotDelayItsRotationFromVersion6(t *testing.T) {
	for version, expected := range refusalsAfterAFlood {
		f := newFixture(t)
		f.context.Committee.Version = version
		rotation := f.newKeyChange(KindRotate, 0)
		forged := &Action{Change: rotation, Signatures: make([]protocol.Signature, 2+maxClientKeyCount)}
		for range 2 * actionBurst {
			for _, instruction := range [][]byte{{1}, protocol.Encode(&Action{}), protocol.Encode(forged)} {
				request := &protocol.Request{Key: f.getNextSlot(0).Key, Payload: protocol.AppendItem(nil, instruction)}
				require.Equal(t, f.state.ExecuteRequest(f.context, request).Refusal == RefusalNone, false)
			}
		}
		f.requireRefusal(0, Action{Change: rotation}, expected)
	}
}
