package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/support/wallclock"
)

const (
	reloadInterval = 500 * time.Millisecond
	// maxLoadAge is the age at which the loaded tokens grant nothing until they have been reloaded.
	maxLoadAge = time.Second
	// reloadTimeout bounds each wait of a call for a reload, also that of a download, which has no deadline.
	reloadTimeout = 3 * time.Second
	// minReloadInterval bounds the reloads that unknown secrets cause.
	minReloadInterval = 20 * time.Millisecond
)

// ErrTokensUnread means that a secret can be neither accepted nor refused, because a reload has not ended in time.
var ErrTokensUnread = errors.New("the gateway is waiting for its disk to read the token files")

// Authenticator accepts the tokens of a Store, and follows its files. It is safe for concurrent use.
type Authenticator struct {
	// Revocations overrides the token files.
	Revocations Revocations

	store    Store
	invalid  *health.Condition
	expiring *health.Condition
	byHash   atomic.Pointer[map[config.Hex32]*Definition]
	// loadTime is the start of the reload that has set byHash.
	loadTime atomic.Pointer[time.Time]
	// recordError is the result of the latest recordRevocations.
	recordError atomic.Pointer[error]
	// recordedExpiries has the hashes that recordExpiry has made durable as its keys.
	recordedExpiries sync.Map
	// expiryWrites keeps a stalled disk from holding more than one thread for each hash.
	expiryWrites singleflight.Group

	reloadMutex sync.Mutex
	// reloadEnded is closed by the running reload, and is nil without one.
	reloadEnded chan struct{}
}

// NewAuthenticator fails if gateway.token is damaged or no token exists. Any other damaged file is
// reported to registry, because the process may also be a replica.
func NewAuthenticator(store Store, registry *health.Registry) (*Authenticator, error) {
	if names, err := store.ListNames(); err == nil && len(names) == 0 || slices.Contains(names, InitialTokenName) {
		if _, err := store.ReadToken(InitialTokenName); err != nil {
			return nil, err
		}
	}
	a := &Authenticator{store: store, invalid: registry.Register("gateway_token_invalid", health.Warning, 0)}
	a.expiring = registry.Register("gateway_token_expiring", health.Warning, 0)
	a.byHash.Store(&map[config.Hex32]*Definition{})
	a.loadTime.Store(new(time.Time))
	a.recordRevocations()
	a.reloadTokens()
	return a, nil
}

// FollowFiles reloads the tokens and records the revocations until ctx ends, and then records them once more.
// A stalled write delays no reload.
func (a *Authenticator) FollowFiles(ctx context.Context) {
	go func() {
		for wait.Sleep(ctx, reloadInterval) == nil {
			<-a.startReload()
		}
	}()
	for wait.Sleep(ctx, reloadInterval) == nil {
		a.recordRevocations()
	}
	a.recordRevocations()
}

func (a *Authenticator) recordRevocations() {
	a.recordError.Store(new(a.Revocations.synchronizeFiles(a.store)))
}

// startReload starts a reload unless one is running, and returns the channel that its end closes.
func (a *Authenticator) startReload() <-chan struct{} {
	a.reloadMutex.Lock()
	defer a.reloadMutex.Unlock()
	if a.reloadEnded == nil {
		a.reloadEnded = make(chan struct{})
		go func() {
			a.reloadTokens()
			a.reloadMutex.Lock()
			defer a.reloadMutex.Unlock()
			close(a.reloadEnded)
			a.reloadEnded = nil
		}()
	}
	return a.reloadEnded
}

// waitForReload returns nil once the tokens reflect every change of the files up to changeTime, or else ErrTokensUnread.
func (a *Authenticator) waitForReload(ctx context.Context, changeTime time.Time) error {
	if a.loadTime.Load().After(changeTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reloadTimeout)
	defer cancel()
	for !a.loadTime.Load().After(changeTime) {
		select {
		case <-a.startReload():
		case <-ctx.Done():
			return ErrTokensUnread
		}
	}
	return nil
}

// CheckLoadAge returns ErrTokensUnread if a call with a valid secret would wait for a reload.
func (a *Authenticator) CheckLoadAge() error {
	if time.Since(*a.loadTime.Load()) >= maxLoadAge {
		return ErrTokensUnread
	}
	return nil
}

// reloadTokens reads the files. Its calls must not overlap.
// A damaged file grants nothing, and after an I/O error a token remains only if its file is unchanged.
func (a *Authenticator) reloadTokens() {
	time.Sleep(minReloadInterval - time.Since(*a.loadTime.Load()))
	startTime := wallclock.GetMonotonicTime()
	revoked, _ := readRevocations(a.store.getRevokedPath()) // recordError has any error of that directory.
	a.Revocations.addHashes(revoked)
	names, listError := a.store.ListNames()
	byHash, failures := make(map[config.Hex32]*Definition), make(map[string]error)
	problem := errors.Join(*a.recordError.Load(), listError)
	for _, name := range names {
		definition, err := a.store.ReadToken(name)
		if err != nil {
			failures[name], problem = err, errors.Join(problem, err)
			continue
		}
		a.Revocations.addHashes(definition.presentMarkers)
		problem = errors.Join(problem, definition.checkCompleteness(&a.Revocations))
		if byHash[definition.Hash] = definition; definition.Previous != nil {
			byHash[definition.Previous.Hash] = definition
		}
	}
	for hash, definition := range *a.byHash.Load() {
		isUnread := isTransient(failures[definition.Name]) || isTransient(listError) && definition.Name != InitialTokenName
		if isUnread && a.store.isUnchanged(definition) {
			byHash[hash] = definition
		}
	}
	a.byHash.Store(&byHash)
	a.loadTime.Store(&startTime)
	a.invalid.Report(errors.Join(problem, a.checkRevocations(byHash)))
	a.expiring.Report(checkExpiries(byHash))
}

// checkRevocations revokes each secret of byHash that has expired, and reports a file whose secret is revoked.
func (a *Authenticator) checkRevocations(byHash map[config.Hex32]*Definition) error {
	var names []string
	for hash, definition := range byHash {
		if definition.hasExpired(hash) {
			a.Revocations.addHashes([]config.Hex32{hash})
		} else if hash == definition.Hash && a.Revocations.hasHash(hash) {
			names = append(names, definition.Name)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("the secrets of the tokens %q have been revoked or rotated; copy the current files, or revoke them here too", names)
	}
	return nil
}

// ListValidHashes returns, in the encoding of Revocations, the hashes that are not in it and that would end a token.
func (a *Authenticator) ListValidHashes() []byte {
	var hashes []config.Hex32
	for hash, definition := range *a.byHash.Load() {
		hashes = append(append(hashes, hash), definition.absentMarkers...)
	}
	var valid Revocations
	valid.addHashes(slices.DeleteFunc(hashes, a.Revocations.hasHash))
	return valid.Encode()
}

// isTransient reports whether err says nothing about the file, as when no file descriptor is free.
func isTransient(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission)
}

// findDefinition returns nil unless hash is that of a valid secret in files that were read less than maxAge ago.
// Its errors are ErrTokensUnread and *TokenError.
func (a *Authenticator) findDefinition(ctx context.Context, hash config.Hex32, maxAge time.Duration) (*Definition, error) {
	err := a.waitForReload(ctx, wallclock.GetMonotonicTime().Add(-maxAge))
	definition := (*a.byHash.Load())[hash]
	if err != nil || definition == nil {
		return nil, err
	}
	if incomplete := definition.checkCompleteness(&a.Revocations); incomplete != nil {
		return nil, &TokenError{TokenName: definition.Name, message: incomplete.Error()}
	}
	hasEnded := definition.hasExpired(hash) || a.Revocations.hasHash(hash)
	switch {
	case !hasEnded:
		return definition, nil
	case hash != definition.Hash || definition.Validity.hasEnded():
		return nil, a.recordExpiry(ctx, hash)
	}
	return nil, nil
}

// recordExpiry returns nil once the expiry of a secret is durable, or else ErrTokensUnread. The token file still
// holds the secret, so without that record a restart with an earlier clock would undo the refusal.
func (a *Authenticator) recordExpiry(ctx context.Context, hash config.Hex32) error {
	if _, isRecorded := a.recordedExpiries.Load(hash); isRecorded {
		return nil
	}
	hashes := []config.Hex32{hash}
	a.Revocations.addHashes(hashes)
	results := a.expiryWrites.DoChan(string(hash[:]), func() (any, error) {
		err := writeRevocations(a.store.getLearnedPath(), hashes)
		if err == nil {
			a.recordedExpiries.Store(hash, true)
		}
		return nil, err
	})
	select {
	case result := <-results:
		if result.Err == nil {
			return nil
		}
	case <-time.After(reloadTimeout):
	case <-ctx.Done():
	}
	return fmt.Errorf("%w, and to record that this secret has expired", ErrTokensUnread)
}

// AuthenticateSecret returns the caller that holds secret, or nil. A new token is accepted at once.
// Its errors are ErrTokensUnread and *TokenError.
func (a *Authenticator) AuthenticateSecret(ctx context.Context, secret string) (*Caller, error) {
	hash := hashSecret(secret)
	definition, err := a.findDefinition(ctx, hash, maxLoadAge)
	if definition == nil && err == nil {
		definition, err = a.findDefinition(ctx, hash, 0)
	}
	if definition == nil {
		return nil, cmp.Or(err, a.explainExpiry(hash))
	}
	return &Caller{TokenName: definition.Name, definition: definition, hash: hash, authenticator: a}, nil
}

// TokenError refuses the secret of a known token.
type TokenError struct {
	TokenName string
	message   string
}

func (e *TokenError) Error() string { return e.message }

// explainExpiry returns a *TokenError if hash belongs to a token that has expired, and otherwise nil.
func (a *Authenticator) explainExpiry(hash config.Hex32) error {
	definition := (*a.byHash.Load())[hash]
	if definition == nil || !definition.Validity.hasEnded() {
		return nil
	}
	return &TokenError{TokenName: definition.Name, message: definition.describeExpiry()}
}

// Caller is the holder of a valid token during one call.
type Caller struct {
	TokenName     string
	definition    *Definition
	hash          config.Hex32
	authenticator *Authenticator
	// certificate is nil without a client certificate.
	certificate *boundCertificate
}

// HasScope reports whether the token had scope when the call began.
func (c *Caller) HasScope(scope Scope) bool {
	return scope == ScopeAny || slices.Contains(c.definition.Scopes, scope) ||
		scope == ScopeReadOwn && c.HasScope(ScopeReadAll) || scope == ScopeMonitor && c.HasScope(ScopeAdminister)
}

// GetLimits returns the limits that the token had when the call began, or nil.
func (c *Caller) GetLimits() *Limits { return c.definition.Limits }

// CheckToken returns an error if the token has ended or changed its permissions since the call began, or ErrTokensUnread.
func (c *Caller) CheckToken(ctx context.Context) error {
	definition, err := c.authenticator.findDefinition(ctx, c.hash, maxLoadAge)
	if err != nil {
		return err
	}
	if definition == nil || !definition.hasSamePermissions(c.definition) {
		return cmp.Or(c.authenticator.explainExpiry(c.hash), fmt.Errorf("token %s was revoked, rotated or changed during the call", c.TokenName))
	}
	return c.certificate.checkValidity()
}

func (d *Definition) hasSamePermissions(other *Definition) bool {
	return d == other || slices.Equal(d.Scopes, other.Scopes) && reflect.DeepEqual(d.Limits, other.Limits) && reflect.DeepEqual(d.CertificateKey, other.CertificateKey)
}
