package election

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// ProbePath is where a payer serves ServeProbe. Its messages have the encoding of v0.4.0.
const ProbePath = "/peer/v1"

// probe asks whether the payer's term is alive, and exchanges revocations.
type probe struct {
	// call is zero unless a standby of v0.4.0 has sent the message in order to forward a request.
	call        remoteCall
	revocations revocationUpdate
}

func (p *probe) Code(c *protocol.Codec) {
	p.call.Code(c)
	p.revocations.Code(c)
}

type probeResponse struct {
	// termAge is dispatch.Term.GetAge. Only a standby of v0.4.0 reads it.
	termAge time.Duration
	// longestWait is dispatch.Term.GetLongestWait.
	longestWait time.Duration
	revocations revocationUpdate
	outcomes    remoteOutcomes
}

func (p *probeResponse) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.termAge)
	protocol.Uint64(c, &p.longestWait)
	p.revocations.Code(c)
	p.outcomes.Code(c)
}

func (p *Peer) sendProbe() error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(p.lifetime, probeTimeout)
	defer cancel()
	// With this header, the transport repeats a request whose idle connection the peer had closed.
	header := http.Header{"Idempotency-Key": nil}
	if p.isCaughtUp.Load() {
		header.Set(caughtUpHeader, "true")
	}
	body := protocol.Encode(&probe{revocations: newRevocationUpdate(p.revocations, p.revocationDigest)})
	response, err := p.sendRequest(ctx, http.MethodPost, ProbePath, header, body)
	if err != nil {
		return err
	}
	if response.Status != http.StatusOK {
		return fmt.Errorf("the probe has the status %d: %.200s", response.Status, response.Body)
	}
	var decoded probeResponse
	if err := protocol.Decode(response.Body, &decoded); err != nil {
		return err
	}
	decoded.revocations.mergeInto(p.revocations)
	p.revocationDigest = decoded.revocations.digest
	p.reportedWait.Store(int64(decoded.longestWait))
	p.probeTime.Store(&startTime)
	return nil
}

// ServeProbe responds to a request for ProbePath. isAdmitted is false at the connection limit, which refuses no probe.
func (r *StandbyRequest) ServeProbe(isAdmitted bool) {
	e := r.elector
	if r.request.Header.Get(caughtUpHeader) != "" {
		e.updateState(func() { e.standbyProbeTime = time.Now() })
	}
	received, err := r.readProbe()
	if err == nil && received.call.kind != callNone {
		r.serveRemoteCall(received, isAdmitted)
		return
	}
	if err == nil {
		received.revocations.mergeInto(e.config.Revocations)
		err = r.term.CheckOutboxWait()
	}
	if err != nil {
		r.WriteResponse(&Response{Status: http.StatusServiceUnavailable, Body: []byte(err.Error())})
		return
	}
	response := r.newProbeResponse()
	response.revocations = newRevocationUpdate(e.config.Revocations, received.revocations.digest)
	r.WriteResponse(&Response{Status: http.StatusOK, Body: protocol.Encode(response)})
}

func (r *StandbyRequest) newProbeResponse() *probeResponse {
	return &probeResponse{termAge: r.term.GetAge(), longestWait: r.term.GetLongestWait()}
}

func (r *StandbyRequest) readProbe() (*probe, error) {
	body, err := r.readVerifiedBody()
	if err != nil {
		return nil, err
	}
	received := &probe{}
	return received, protocol.Decode(body, received)
}
