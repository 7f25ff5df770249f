package membership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/server/admin"
)

const (
	adminDialTimeout = 2 * time.Second
	maxAdminBodySize = 1024
)

var (
	errNextKeysUnloadable = errors.New("no key was replaced")
	errReplicaCannotLoad  = fmt.Errorf("%w, because the running replica cannot load the next keys; repair keys.load_command for it, or stop it", errNextKeysUnloadable)
)

// preloadNextKeys has the member's running replica load the next keys if they are protected, since keys.load_command may fail
// for that process alone. It succeeds if no replica runs at the admin address.
func (m *Member) preloadNextKeys(ctx context.Context) error {
	if m.directory.IsParticipant() || !m.directory.HasProtectedNextKey() {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.directory.Settings.Listen.Admin+admin.NextKeysPath, nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{DialContext: (&net.Dialer{Timeout: adminDialTimeout}).DialContext, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if failure, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && failure.Op == "dial" {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errReplicaCannotLoad, err)
	}
	defer response.Body.Close()
	// A process that waits for its admission answers with 503.
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusServiceUnavailable {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxAdminBodySize)) // The status is the result.
	return fmt.Errorf("%w: %s answered %d %q", errReplicaCannotLoad, request.URL, response.StatusCode, bytes.TrimSpace(body))
}

// preloadGatewayKey is preloadNextKeys for the paying gateway. It succeeds unless that answers that it cannot load its next key.
func (m *Member) preloadGatewayKey(ctx context.Context) error {
	if m.IgnoresGateway || !m.HasEnvelopes() || !m.directory.HasProtectedNextKey() {
		return nil
	}
	current, err := m.readInstalledGatewayKey()
	if current == nil {
		return err
	}
	if err := election.CheckPayerNextKey(ctx, m.client, current); errors.Is(err, election.ErrNextKeyUnloadable) {
		return fmt.Errorf("%w, because %w; repair keys.load_command for it. To lock it out, as after a leak, add --ignore-gateway", errNextKeysUnloadable, err)
	}
	return nil
}
