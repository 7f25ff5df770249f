package access

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/support/directorylock"
	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/support/textfile"
)

const (
	// DirectoryName is the subdirectory of a replica directory that holds one file for each named token.
	DirectoryName = "tokens"
	// InitialTokenName is the name of the token in gateway.token, which has every scope.
	InitialTokenName = config.GatewayTokenFileName

	fileSuffix    = ".toml"
	formatVersion = 1
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]{0,39}$`)

// Definition is a token without its secret.
type Definition struct {
	Name          string       `toml:"-"`
	FormatVersion int          `toml:"format_version"`
	Scopes        []Scope      `toml:"scopes"`
	Hash          config.Hex32 `toml:"sha256"`
	Restrictions
	// Previous is the secret that the last rotation replaced, or nil.
	Previous *PreviousSecret `toml:"previous,omitempty"`
	// file describes the file just before it was read.
	file fs.FileInfo
	// presentMarkers and absentMarkers stand for the restrictions that the file has and lacks. They are nil for a file with fileHeader.
	presentMarkers, absentMarkers []config.Hex32
}

// Restrictions are the optional parts of a token. Release v0.4.0 refuses a file that has one.
type Restrictions struct {
	// CertificateKey is the hash of the public key of the only client certificate that may use the token.
	CertificateKey *config.Hex32 `toml:"certificate_key_sha256,omitempty"`
	Validity       *Validity     `toml:"validity,omitempty"`
	Limits         *Limits       `toml:"limits,omitempty"`
}

// normalize also validates the scopes and the restrictions.
func (d *Definition) normalize() error {
	if err := validateScopes(d.Scopes); err != nil {
		return err
	}
	if d.Validity != nil && d.Validity.Expiry.IsZero() {
		return errors.New("validity.expires is missing")
	}
	if d.Limits != nil && !slices.Contains(d.Scopes, ScopePay) && !slices.Contains(d.Scopes, ScopeLiquidity) {
		return fmt.Errorf("the scopes are %q, expected %s or %s, because limits restrict only transfers", d.Scopes, ScopePay, ScopeLiquidity)
	}
	return d.Limits.normalize()
}

// PreviousSecret is valid until Expiry.
type PreviousSecret struct {
	Hash   config.Hex32 `toml:"sha256"`
	Expiry time.Time    `toml:"expires"`
}

func hashSecret(secret string) config.Hex32 { return sha256.Sum256([]byte(secret)) }

// Store is the token files of one replica directory.
type Store struct {
	Directory *config.Directory
}

func (s Store) getPath(name string) (string, error) {
	if name == InitialTokenName {
		return filepath.Join(s.Directory.Path, name), nil
	}
	if !namePattern.MatchString(name) {
		return "", fmt.Errorf("the token name is %.60q, expected 1 to 40 lowercase letters, digits, hyphens and underscores that start with a letter or digit", name)
	}
	return filepath.Join(s.Directory.Path, DirectoryName, name+fileSuffix), nil
}

// ListNames returns the name of every token that has a file, valid or not.
func (s Store) ListNames() (names []string, err error) {
	if _, err := os.Lstat(filepath.Join(s.Directory.Path, InitialTokenName)); !errors.Is(err, fs.ErrNotExist) {
		names = append(names, InitialTokenName)
	}
	files, err := os.ReadDir(filepath.Join(s.Directory.Path, DirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return names, nil
	}
	for _, file := range files {
		if name, isToken := strings.CutSuffix(file.Name(), fileSuffix); isToken {
			names = append(names, name)
		}
	}
	return names, err
}

// ReadToken returns the definition of the token with name.
func (s Store) ReadToken(name string) (*Definition, error) {
	path, err := s.getPath(name)
	if err != nil {
		return nil, err
	}
	file, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("token %s: %w", name, err)
	}
	if name == InitialTokenName {
		secret, err := s.Directory.ReadGatewayToken()
		return &Definition{Name: name, Scopes: grantableScopes, Hash: hashSecret(secret), file: file}, err
	}
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("token %s: %w", name, err)
	}
	definition := &Definition{Name: name, file: file}
	if err := definition.decode(content); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return definition, nil
}

// isUnchanged reports whether the file of definition is known to be the one that was read. It needs no file descriptor.
func (s Store) isUnchanged(definition *Definition) bool {
	path, _ := s.getPath(definition.Name) // ReadToken has validated the name.
	file, err := os.Stat(path)
	return err == nil && isSameVersion(file, definition.file)
}

// isSameVersion reports whether current and earlier, which may be nil, describe one file without a write between them.
func isSameVersion(current, earlier fs.FileInfo) bool {
	return os.SameFile(current, earlier) && current.ModTime().Equal(earlier.ModTime())
}

// lockTokens waits until no other call changes a token, so that a rotation cannot undo a revocation.
func (s Store) lockTokens() (unlock func(), _ error) {
	lock, err := directorylock.Acquire(s.Directory.Path)
	if err != nil {
		return nil, err
	}
	return func() { _ = lock.Close() }, nil // The lock has no data to lose.
}

// CreateToken adds a token and returns its secret, which is stored only as a hash.
func (s Store) CreateToken(name string, scopes []Scope) (secret string, err error) {
	return s.CreateRestrictedToken(name, scopes, Restrictions{})
}

// CreateRestrictedToken is CreateToken with restrictions.
func (s Store) CreateRestrictedToken(name string, scopes []Scope, restrictions Restrictions) (secret string, err error) {
	definition := &Definition{FormatVersion: formatVersion, Scopes: scopes, Restrictions: restrictions}
	unlock, err := s.lockTokens()
	if err != nil {
		return "", err
	}
	defer unlock()
	path, err := s.getPath(name)
	if err := errors.Join(err, definition.normalize()); err != nil {
		return "", err
	}
	if _, err := os.Lstat(path); err == nil || name == InitialTokenName {
		return "", fmt.Errorf("the token name %s is taken; rotate that token, or choose another name", name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), durablefile.Sync(s.Directory.Path)); err != nil {
		return "", err
	}
	return writeNewSecret(path, definition)
}

// RotateToken gives a token a new secret and returns it. The current secret stays valid for overlap,
// and any earlier one ends at once.
func (s Store) RotateToken(name string, overlap time.Duration) (secret string, err error) {
	return s.RenewToken(name, overlap, nil)
}

// RenewToken is RotateToken that also sets validity, unless that is nil. No overlap extends the life of the current secret.
func (s Store) RenewToken(name string, overlap time.Duration, validity *Validity) (secret string, err error) {
	unlock, err := s.lockTokens()
	if err != nil {
		return "", err
	}
	defer unlock()
	path, err := s.getPath(name)
	switch {
	case err != nil:
		return "", err
	case overlap < 0:
		return "", fmt.Errorf("overlap is %v, expected 0 or more", overlap)
	case name == InitialTokenName && overlap > 0:
		return "", fmt.Errorf("overlap is %v, expected 0, because %s holds one secret", overlap, name)
	case name == InitialTokenName && validity != nil:
		return "", fmt.Errorf("%s cannot expire; create a token that does, and revoke this one", name)
	case name == InitialTokenName:
		if _, err := os.Lstat(path); err != nil {
			return "", fmt.Errorf("token %s: %w; a revoked token cannot be rotated, so create another", name, err)
		}
		endedHashes, readError := s.readHashes(name, path)
		if isTransient(readError) {
			return "", readError
		}
		secret = rand.Text()
		if err := durablefile.Replace(path, 0o600, func(file io.Writer) error {
			_, err := fmt.Fprintln(file, secret)
			return err
		}); err != nil {
			return "", err
		}
		if err := errors.Join(readError, writeRevocations(s.getRevokedPath(), endedHashes)); err != nil {
			return secret, fmt.Errorf("%s has a new secret, but the old one has ended only in this directory; copy the file to each other gateway: %w", path, err)
		}
		return secret, nil
	}
	definition, err := s.ReadToken(name)
	if err != nil {
		return "", err
	}
	// The new secret would have no marker.
	if err := s.checkRecordedMarkers(definition); err != nil {
		return "", err
	}
	if validity == nil && definition.Validity.hasEnded() {
		return "", fmt.Errorf("%s; pass --expires to renew it", definition.describeExpiry())
	}
	if definition.Validity != nil {
		overlap = min(overlap, time.Until(definition.Validity.Expiry))
	}
	definition.Validity = cmp.Or(validity, definition.Validity)
	endedHashes := definition.listHashes()
	if definition.Previous = nil; overlap > 0 {
		endedHashes = endedHashes[1:]
		definition.Previous = &PreviousSecret{Hash: definition.Hash, Expiry: time.Now().Add(overlap).UTC()}
	}
	if secret, err = writeNewSecret(path, definition); err != nil {
		return "", err
	}
	return secret, writeRevocations(s.getRevokedPath(), endedHashes)
}

// readHashes returns the hashes of the secrets of the token at path, whatever its file mode.
func (s Store) readHashes(name, path string) ([]config.Hex32, error) {
	if name != InitialTokenName {
		definition, err := s.ReadToken(name)
		if err != nil {
			return nil, err
		}
		return definition.listHashes(), nil
	}
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	secret, err := config.ParseGatewayToken(path, content)
	if err != nil {
		return nil, err
	}
	return []config.Hex32{hashSecret(secret)}, nil
}

func writeNewSecret(path string, definition *Definition) (string, error) {
	secret := rand.Text()
	definition.Hash = hashSecret(secret)
	return secret, durablefile.Replace(path, 0o644, definition.encode)
}

// RevokeToken deletes a token. It refuses the last one, without which no gateway starts.
func (s Store) RevokeToken(name string) error {
	unlock, err := s.lockTokens()
	if err != nil {
		return err
	}
	defer unlock()
	path, pathError := s.getPath(name)
	names, listError := s.ListNames()
	if err := errors.Join(pathError, listError); err != nil {
		return err
	}
	if len(names) == 1 && names[0] == name {
		return fmt.Errorf("%s is the only token; rotate it, or create another first", name)
	}
	// The file is deleted even if it is unreadable or the disk is full.
	endedHashes, recordError := s.readHashes(name, path)
	if recordError = errors.Join(recordError, writeRevocations(s.getRevokedPath(), endedHashes)); recordError != nil {
		recordError = fmt.Errorf("token %s is revoked only in this directory; revoke it at each other gateway: %w", name, recordError)
	}
	if err := os.Remove(path); err != nil {
		return fmt.Errorf("token %s: %w", name, err)
	}
	return errors.Join(recordError, durablefile.Sync(filepath.Dir(path)))
}
