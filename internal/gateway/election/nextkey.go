package election

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// NextKeyPath is where a payer serves ServeNextKeyCheck.
const NextKeyPath = ProbePath + "/next-key"

const (
	nextKeyLoadTimeout = 3 * time.Second
	// nextKeyCheckTimeout includes nextKeyLoadTimeout.
	nextKeyCheckTimeout = 5 * time.Second
)

// ErrNextKeyUnloadable is the answer of a paying gateway that would stop paying at a rotation.
var ErrNextKeyUnloadable = errors.New("cannot load the next gateway key")

// errNextKeyLoading is the answer of a paying gateway whose load_command is still running.
var errNextKeyLoading = errors.New("the load has not ended")

// ServeNextKeyCheck responds to a request for NextKeyPath, with 202 if the load outlasts nextKeyLoadTimeout.
func (r *StandbyRequest) ServeNextKeyCheck() {
	results := make(chan error, 1)
	go func() { results <- r.elector.config.LoadNextKey() }()
	var err error
	select {
	case err = <-results:
	case <-time.After(nextKeyLoadTimeout):
		r.WriteResponse(&Response{Status: http.StatusAccepted})
		return
	}
	if err != nil {
		r.WriteResponse(&Response{Status: http.StatusFailedDependency, Body: []byte(err.Error())})
		return
	}
	r.WriteResponse(&Response{Status: http.StatusOK})
}

// CheckPayerNextKey has the paying gateway of the client's member load its next key. gatewayKey is the key in force. An error wraps
// ErrNextKeyUnloadable only if that is the gateway's authenticated answer, or if its load outlasts ctx. Any other error means that no
// gateway has answered, as when none runs or it is of release v0.5.0.
func CheckPayerNextKey(ctx context.Context, memberClient *client.Client, gatewayKey ed25519.PrivateKey) error {
	err := requestNextKeyLoad(ctx, memberClient, gatewayKey)
	for errors.Is(err, errNextKeyLoading) {
		if err = requestNextKeyLoad(ctx, memberClient, gatewayKey); err != nil && ctx.Err() != nil {
			return fmt.Errorf("the paying gateway %w: %w", ErrNextKeyUnloadable, errNextKeyLoading)
		}
	}
	return err
}

func requestNextKeyLoad(ctx context.Context, memberClient *client.Client, gatewayKey ed25519.PrivateKey) error {
	ctx, cancel := context.WithTimeout(ctx, nextKeyCheckTimeout)
	defer cancel()
	reply, err := memberClient.Submit(ctx, payment.AppendReadPayer(nil))
	if err != nil {
		return err
	}
	state, err := payment.DecodeResult(reply.Results[0])
	if err != nil || state.Generation == 0 {
		return err
	}
	secrets := newPeerSecrets(func() ed25519.PrivateKey { return gatewayKey })
	const connectionLimit = 1
	peer := newPeer(ctx, state.Generation, secrets.tlsConfig, connectionLimit)
	defer peer.transport.CloseIdleConnections()
	if peer.announcement, err = secrets.readAnnouncement(ctx, memberClient.GetReader(), &state, protocol.Sequence(reply.Sequence)); err != nil {
		return err
	}
	response, err := peer.sendRequest(ctx, http.MethodPost, NextKeyPath, http.Header{}, nil)
	if err == nil && response.Status == http.StatusAccepted {
		return errNextKeyLoading
	}
	if err == nil && response.Status == http.StatusFailedDependency {
		return fmt.Errorf("the paying gateway at %q %w: %.300q", peer.url, ErrNextKeyUnloadable, response.Body)
	}
	return err
}
