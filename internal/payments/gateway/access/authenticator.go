package access

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	reloadInterval = 500 * time.Millisecond
	// maxLoadAge is the age at which the loaded tokens grant nothing until they have been reloaded.
	maxLoadAge = time.Second
	// minReloadInterval bounds the reloads that unknown secrets cause.
	minReloadInterval = 20 * time.Millisecond
)

// Authenticator accepts the tokens of a Store, and follows its files. It is safe for concurrent use.
type Authenticator struct {
	// Revocations overrides the token files.
	Revocations Revocations

	store   Store
	invalid *health.Condition
	byHash  atomic.Pointer[map[config.Hex32]*Definition]
	// loadTime is the start of the reload that has set byHash.
	loadTime atomic.Pointer[time.Time]
	// recordError is the result of the latest recordRevocations.
	recordError atomic.Pointer[error]

	reloadMutex sync.Mutex
	reloadStart time.Time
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
	a.byHash.Store(&map[config.Hex32]*Definition{})
	a.recordRevocations()
	a.reloadTokens()
	return a, nil
}

// FollowFiles reloads the tokens and records the revocations until ctx ends, and then records them once more.
// A stalled write delays no reload.
func (a *Authenticator) FollowFiles(ctx context.Context) {
	go func() {
		for wait.Sleep(ctx, reloadInterval) == nil {
			a.reloadTokens()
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

// reloadTokens returns once the tokens reflect every change of the files that preceded the call.
// A damaged file grants nothing, and after an I/O error a token remains only if its file is unchanged.
func (a *Authenticator) reloadTokens() {
	callTime := time.Now()
	a.reloadMutex.Lock()
	defer a.reloadMutex.Unlock()
	if a.reloadStart.After(callTime) {
		return
	}
	time.Sleep(minReloadInterval - time.Since(a.reloadStart))
	a.reloadStart = time.Now()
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
	a.loadTime.Store(new(a.reloadStart))
	a.invalid.Report(errors.Join(problem, a.checkRevocations(byHash)))
}

// checkRevocations revokes each secret of byHash whose overlap has ended, and reports a file whose secret is revoked.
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

func (d *Definition) hasExpired(hash config.Hex32) bool {
	return hash != d.Hash && time.Now().After(d.Previous.Expiry)
}

// isTransient reports whether err says nothing about the file, as when no file descriptor is free.
func isTransient(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission)
}

// findDefinition returns nil unless hash is that of a valid secret.
func (a *Authenticator) findDefinition(hash config.Hex32) *Definition {
	if time.Since(*a.loadTime.Load()) >= maxLoadAge {
		a.reloadTokens()
	}
	definition := (*a.byHash.Load())[hash]
	if definition == nil || definition.hasExpired(hash) || a.Revocations.hasHash(hash) {
		return nil
	}
	return definition
}

// AuthenticateSecret returns the caller that holds secret, or nil. A new token is accepted at once.
func (a *Authenticator) AuthenticateSecret(secret string) *Caller {
	hash := hashSecret(secret)
	definition := a.findDefinition(hash)
	if definition == nil {
		a.reloadTokens()
		if definition = a.findDefinition(hash); definition == nil {
			return nil
		}
	}
	return &Caller{TokenName: definition.Name, scopes: definition.Scopes, hash: hash, authenticator: a}
}

// Caller is the holder of a valid token during one call.
type Caller struct {
	TokenName     string
	scopes        []Scope
	hash          config.Hex32
	authenticator *Authenticator
}

// HasScope reports whether the token had scope when the call began.
func (c *Caller) HasScope(scope Scope) bool {
	return scope == ScopeAny || slices.Contains(c.scopes, scope) ||
		scope == ScopeReadOwn && c.HasScope(ScopeReadAll) || scope == ScopeMonitor && c.HasScope(ScopeAdminister)
}

// CheckToken returns an error if the token has ended or changed its scopes since the call began.
func (c *Caller) CheckToken() error {
	if definition := c.authenticator.findDefinition(c.hash); definition == nil || !slices.Equal(definition.Scopes, c.scopes) {
		return fmt.Errorf("token %s was revoked, rotated or changed during the call", c.TokenName)
	}
	return nil
}
