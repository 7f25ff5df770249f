package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"

	"mirova.example/viewsync/internal/protocol/signing"
)

// MaxRunWeight bounds a run of several requests.
const MaxRunWeight = 64 << 10

// Run is a list of consecutive requests of one key under one signature, which the last of them holds. A run
// is valid only whole, so a Submit or a batch never splits it. It has no meaning for execution: the digest of
// a request does not depend on its run. In version 1, every run has one request.
type Run []*Request

// ListRuns splits requests into runs. The last one may lack its signature.
func ListRuns(requests []*Request) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		start := 0
		for index, request := range requests {
			if end := index + 1; !request.OmitsSignature || end == len(requests) {
				if !yield(requests[start:end:end]) {
					return
				}
				start = end
			}
		}
	}
}

// Weight returns the sum of the requests' weights.
func (r Run) Weight() (weight int) {
	for _, request := range r {
		weight += request.Weight()
	}
	return weight
}

func (c *Committee) getRunStatement(run Run) signing.Digest {
	if len(run) == 1 {
		return c.Statement(TagRequest, run[0].Digest)
	}
	hasher := sha256.New()
	for _, request := range run {
		hasher.Write(request.Digest[:])
	}
	return c.Statement(TagRun, Hash(hasher.Sum(make([]byte, 0, sha256.Size))))
}

// SignRequests divides requests, which have one key and their digests, into runs and signs those. A run weighs
// at most half a batch, so that batches stay near their target, and an eighth of a lane, which admits it whole.
// It is shorter in a large cluster, because one uplink, which may be thin, sends all of its copies.
func (c *Committee) SignRequests(requests []*Request, signer signing.Signer) {
	weightLimit := min(c.TargetBatchWeight()/2, max(1<<20/c.VoterCount(), 16<<10), int(c.LaneWeight)/8)
	for len(requests) > 0 {
		count := 1
		for weight := requests[0].Weight(); count < len(requests) && c.Version > Version1; count++ {
			if weight += requests[count].Weight(); weight > weightLimit {
				break
			}
		}
		for _, request := range requests[:count-1] {
			request.OmitsSignature, request.Signature = true, Signature{}
		}
		last := requests[count-1]
		last.OmitsSignature, last.Signature = false, signer.Sign(c.getRunStatement(requests[:count]))
		requests = requests[count:]
	}
}

// VerifyRequests checks that requests are whole runs, each signed by its key, which is not retired.
func (c *Committee) VerifyRequests(requests []*Request) error {
	checks, err := c.appendRunChecks(nil, requests)
	if err != nil {
		return err
	}
	return c.verifyChecks(checks...)
}

// CheckRuns makes every check of VerifyRequests except that of the signatures' values.
func (c *Committee) CheckRuns(requests []*Request) error {
	for run := range ListRuns(requests) {
		if err := c.checkRun(run); err != nil {
			return err
		}
	}
	return nil
}

// appendRunChecks makes the checks of CheckRuns, and appends the signature check of each run.
func (c *Committee) appendRunChecks(checks []signing.Check, requests []*Request) ([]signing.Check, error) {
	for run := range ListRuns(requests) {
		if err := c.checkRun(run); err != nil {
			return nil, err
		}
		checks = append(checks, c.newRequestCheck(run[len(run)-1], c.getRunStatement(run)))
	}
	return checks, nil
}

func (c *Committee) checkRun(run Run) error {
	last := run[len(run)-1]
	if err := c.checkKey(last.Key); err != nil {
		return err
	}
	switch {
	case last.OmitsSignature:
		return errors.New("the last request has no signature")
	case len(run) == 1:
	case c.Version == Version1:
		return fmt.Errorf("%d requests share a signature, which protocol version 1 does not allow", len(run))
	case run.Weight() > MaxRunWeight:
		return fmt.Errorf("run has weight %d, expected at most %d", run.Weight(), MaxRunWeight)
	case slices.ContainsFunc(run, func(request *Request) bool { return !request.hasSameSigner(last) }):
		return fmt.Errorf("run of key %d has a request of another key", last.Key)
	}
	return nil
}
