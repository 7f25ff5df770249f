package protocol

import (
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func newSignedRequests(identity *Identity, count, instructionSize int) (requests []*Request) {
	for number := range uint64(count) {
		request := &Request{Key: KeyID(identity.Self), Session: 2, Number: 1 + number, InstructionCount: 1, Payload: AppendItem(nil, make([]byte, instructionSize))}
		request.Digest = request.ComputeDigest(request.Key)
		requests = append(requests, request)
	}
	identity.Committee.SignRequests(requests, identity.Signer)
	return requests
}

func newRunSigners() []*Identity {
	identities := newTestIdentities(4)
	identities[0].Committee.Version, identities[0].Committee.LaneWeight = MaxVersion, MaxBatchWeight
	return identities
}

func TestRunsAreValidAndChangeNoDigestOrWeight(t *testing.T) {
	identity := newRunSigners()[1]
	for _, test := range []struct{ count, instructionSize, expectedRunCount int }{{1, 0, 1}, {60, 70, 1}, {128, 70, 2}, {3, MaxRunWeight, 3}} {
		var batch Batch
		require.NoError(t, Decode(identity.NewBatch(Position{1, 1}, newSignedRequests(identity, test.count, test.instructionSize)).Encoded, &batch))
		require.NoError(t, identity.Committee.VerifyBatch(&batch))
		if runs := slices.Collect(ListRuns(batch.ListRequests())); len(runs) != test.expectedRunCount || len(slices.Concat(runs...)) != test.count {
			t.Errorf("%+v: %d runs hold %d requests", test, len(runs), len(slices.Concat(runs...)))
		}
		for _, request := range batch.Requests {
			alone := request
			if alone.Sign(identity.Committee, identity.Signer); alone.Digest != request.Digest || alone.Weight() != request.Weight() {
				t.Errorf("%+v: request %d has another digest or weight when it is signed alone", test, request.Number)
			}
		}
	}
}

func TestRunIsValidOnlyWholeAndForItsOwnKey(t *testing.T) {
	identities := newRunSigners()
	committee, signer := identities[1].Committee, identities[1].Signer
	signAsOneRun := func(run Run) Run {
		for _, request := range run {
			request.OmitsSignature = true
		}
		run[len(run)-1].OmitsSignature, run[len(run)-1].Signature = false, signer.Sign(committee.getRunStatement(run))
		return run
	}
	require.NoError(t, committee.VerifyRequests(signAsOneRun(newSignedRequests(identities[1], 3, 0))))
	run := newSignedRequests(identities[1], 3, 0)
	for name, requests := range map[string][]*Request{
		"without its first request":     run[1:],
		"with only its last request":    run[2:],
		"without its last request":      run[:2],
		"with only its first request":   run[:1],
		"reordered":                     {run[1], run[0], run[2]},
		"with a repeated request":       {run[0], run[0], run[1], run[2]},
		"with a replaced request":       {newSignedRequests(identities[1], 2, 1)[0], run[1], run[2]},
		"ended by a single request":     {run[0], newSignedRequests(identities[1], 1, 0)[0]},
		"with a request of another key": signAsOneRun(append(newSignedRequests(identities[2], 1, 0), newSignedRequests(identities[1], 1, 0)...)),
		"above the weight limit":        signAsOneRun(newSignedRequests(identities[1], 2, MaxRunWeight/2)),
	} {
		if committee.VerifyRequests(requests) == nil {
			t.Errorf("a run %s is valid", name)
		}
	}
}

func TestVersion1SignsEachRequest(t *testing.T) {
	identity := newRunSigners()[1]
	run := newSignedRequests(identity, 2, 0)
	if identity.Committee.Version = Version1; identity.Committee.VerifyRequests(run) == nil {
		t.Error("a run of two requests is valid in version 1")
	}
	require.NoError(t, identity.Committee.VerifyRequests(newSignedRequests(identity, 2, 0)))
}

// Receivers attribute any batch to the origin that signed it, so a relay must not be able to alter one.
func TestOriginSignatureCoversTheEndsOfRuns(t *testing.T) {
	identity := newRunSigners()[1]
	requests := newSignedRequests(identity, 2, 0)
	genuine := identity.NewBatch(Position{1, 1}, requests)
	requests[0].OmitsSignature = false
	altered := AssembleBatch(genuine.LanePosition, requests, func(Hash) Signature { return genuine.Signature })
	require.Equal(t, identity.Committee.VerifyOriginSignature(altered), ErrInvalidSignature)
}
