package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
)

// NextKeySuffix ends the name of a key file of an unfinished rotation. Every reader of keys also looks
// there, so a directory works at every point of a rotation.
const NextKeySuffix = ".next"

// keyFileNames is in the order of Member.ListKeys.
var keyFileNames = [...]string{ReplicaKeyFileName, ClientKeyFileName, GatewayKeyFileName}

// IsNextKeyFileName reports whether PrepareNextKeys writes a file with this name.
func IsNextKeyFileName(name string) bool {
	base, hasSuffix := strings.CutSuffix(name, NextKeySuffix)
	return hasSuffix && slices.Contains(keyFileNames[:], base)
}

// ListKeys returns the replica key, the client key and the gateway key.
func (m Member) ListKeys() [3]Hex32 { return [...]Hex32{m.ReplicaKey, m.ClientKey, m.GatewayKey} }

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) Hex32 { return Hex32(key.Public().(ed25519.PublicKey)) }

// LoadKey returns the private half of publicKey if a key file holds it now, and nil if none does. It fails if the key may
// be in a file that cannot be read, with ErrKeyCommand if keys.load_command is the cause.
func (d *Directory) LoadKey(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
	return d.searchKeyFiles(publicKey, unlimitedWait, keyFileNames[:]...)
}

// LoadGatewayKey is LoadKey that reads only gateway.key and its successor.
func (d *Directory) LoadGatewayKey(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
	return d.searchKeyFiles(publicKey, unlimitedWait, GatewayKeyFileName)
}

// PollKey is LoadKey for a replica key. It returns nil instead of waiting for keys.load_command. A later call has the result.
func (d *Directory) PollKey(publicKey [ed25519.PublicKeySize]byte) (ed25519.PrivateKey, error) {
	return d.searchKeyFiles(publicKey, 0, ReplicaKeyFileName)
}

// FindKey is LoadKey for a client whose key is retired, which holds a lock during the call and repeats it after nil.
func (d *Directory) FindKey(publicKey [ed25519.PublicKeySize]byte) ed25519.PrivateKey {
	const maxWait = 3 * time.Second
	key, _ := d.searchKeyFiles(publicKey, maxWait, keyFileNames[:]...)
	return key
}

// listKeyFileNames returns fileNames after their successors, so that a concurrent InstallKeys cannot hide a key from a search.
func listKeyFileNames(fileNames ...string) (names []string) {
	for _, name := range fileNames {
		names = append(names, name+NextKeySuffix)
	}
	return append(names, fileNames...)
}

func (d *Directory) searchKeyFiles(publicKey Hex32, maxWait time.Duration, fileNames ...string) (_ ed25519.PrivateKey, readError error) {
	for _, name := range listKeyFileNames(fileNames...) {
		file, err := readOptionalKeyFile(filepath.Join(d.Path, name))
		if file == nil || file.isProtected() && file.publicKey != publicKey.String() {
			readError = cmp.Or(readError, err)
			continue
		}
		key, err := d.GetKeyStore().openPrivateKey(file, maxWait)
		if err == nil && GetPublicKey(key) == publicKey {
			return key, nil
		}
		if !errors.Is(err, errKeyLoading) {
			readError = cmp.Or(err, readError)
		}
	}
	return nil, readError
}

// ReadOptionalKey returns the key in the directory's file with fileName, or nil if the directory has no such entry.
func (d *Directory) ReadOptionalKey(fileName string) (ed25519.PrivateKey, error) {
	file, err := readOptionalKeyFile(filepath.Join(d.Path, fileName))
	if file == nil {
		return nil, err
	}
	return d.GetKeyStore().openPrivateKey(file, unlimitedWait)
}

// readOptionalKeyFile returns nil if path does not exist. A link to a missing file is an error, since its volume may return.
func readOptionalKeyFile(path string) (*keyFile, error) {
	file, err := readKeyFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if _, linkError := os.Readlink(path); linkError == nil {
		return nil, fmt.Errorf("%s is a link that cannot be followed: %w", path, err)
	}
	return nil, nil
}

// ReadCurrentKey returns the result of readKey, such as (*Directory).ReadGatewayKey, with a directory whose epochs list
// that key. That is d, unless a rotation has replaced the key file since d was loaded. A rotation saves its epoch first.
func (d *Directory) ReadCurrentKey(readKey func(*Directory) (ed25519.PrivateKey, error)) (*Directory, ed25519.PrivateKey, error) {
	key, err := readKey(d)
	if !errors.Is(err, ErrUnknownKeys) {
		return d, key, err
	}
	reloaded, reloadErr := LoadDirectory(d.Path)
	if reloadErr != nil || len(reloaded.Cluster.proofs) <= len(d.Cluster.proofs) {
		return d, nil, errors.Join(err, reloadErr)
	}
	reloaded.TokenPath = d.TokenPath
	return reloaded.ReadCurrentKey(readKey)
}

// PrepareNextKeys returns the keys of the next rotation, in the order of Member.ListKeys, once they are
// durable. It keeps those of an earlier call, which the cluster may have accepted. Calls must not overlap.
func (d *Directory) PrepareNextKeys() (keys [3]ed25519.PrivateKey, _ error) {
	for index, name := range keyFileNames {
		path := filepath.Join(d.Path, name+NextKeySuffix)
		_, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = createNextKey(filepath.Join(d.Path, name))
		}
		if err == nil {
			keys[index], err = ReadPrivateKey(path)
		}
		if err != nil {
			return keys, err
		}
	}
	return keys, durablefile.Sync(d.Path)
}

// HasProtectedNextKey reports whether a next key needs keys.load_command.
func (d *Directory) HasProtectedNextKey() bool {
	return slices.ContainsFunc(keyFileNames[:], func(name string) bool {
		file, err := readKeyFile(filepath.Join(d.Path, name+NextKeySuffix))
		return err == nil && file.isProtected()
	})
}

// LoadNextKeys loads each existing successor of the key files fileNames, so that this process needs no command to move to it.
func (d *Directory) LoadNextKeys(fileNames ...string) error {
	for _, name := range fileNames {
		if _, err := ReadPrivateKey(filepath.Join(d.Path, name+NextKeySuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// RemoveNextKeys durably undoes PrepareNextKeys. The caller must know that those keys cannot come into force.
func (d *Directory) RemoveNextKeys() error {
	for _, name := range keyFileNames {
		if err := removeNextKey(filepath.Join(d.Path, name)); err != nil {
			return err
		}
	}
	return durablefile.Sync(d.Path)
}

// RenameRetiredNextKeys gives each next key for which isRetired is true a name that no rotation reads. It deletes none, since
// a gateway key may be the only one that opens some envelopes.
func (d *Directory) RenameRetiredNextKeys(isRetired func(publicKey Hex32) bool) error {
	for _, name := range keyFileNames {
		key, _ := d.ReadOptionalKey(name + NextKeySuffix) // InstallKeys reports a file that cannot be read.
		if key == nil || !isRetired(GetPublicKey(key)) {
			continue
		}
		path := filepath.Join(d.Path, name)
		if err := os.Rename(path+NextKeySuffix, fmt.Sprintf("%s.retired-%.16s", path, GetPublicKey(key))); err != nil {
			return err
		}
	}
	return nil
}

// InstallKeys moves each next key that is a key of current over the one that it has replaced, and returns
// their number.
func (d *Directory) InstallKeys(current Member) (installedCount int, _ error) {
	for index, name := range keyFileNames {
		path := filepath.Join(d.Path, name)
		key, err := ReadPrivateKey(path + NextKeySuffix)
		if errors.Is(err, fs.ErrNotExist) || err == nil && GetPublicKey(key) != current.ListKeys()[index] {
			continue
		}
		if err == nil {
			err = installNextKey(path)
		}
		if err != nil {
			return installedCount, err
		}
		installedCount++
	}
	return installedCount, durablefile.Sync(d.Path)
}

// createNextKey generates the successor of the key at keyPath. If that is a symbolic link, so is the successor, and its
// target is beside the key's. The target's name is random, so that it never replaces a key that the cluster has accepted.
func createNextKey(keyPath string) error {
	targetPath, err := durablefile.ResolveLink(keyPath)
	if err != nil {
		return err
	}
	_, secret, err := generateKeyFile()
	if err != nil {
		return err
	}
	content, err := KeyStore{filepath.Dir(keyPath)}.encodeSecret(keyPath+NextKeySuffix, secret)
	if err != nil {
		return err
	}
	if targetPath == keyPath {
		return replaceFile(keyPath+NextKeySuffix, content, secretFileMode)
	}
	nextTargetPath, err := filepath.Abs(targetPath + "." + rand.Text() + NextKeySuffix)
	if err != nil {
		return err
	}
	if err := replaceFile(nextTargetPath, content, secretFileMode); err != nil {
		return err
	}
	return os.Symlink(nextTargetPath, keyPath+NextKeySuffix)
}

// nextTargetPattern matches the targets that createNextKey writes.
var nextTargetPattern = regexp.MustCompile(`\.[A-Z2-7]{26,}` + regexp.QuoteMeta(NextKeySuffix) + `$`)

// removeNextKey undoes createNextKey. It keeps the target of a link that an operator has made.
func removeNextKey(keyPath string) error {
	nextPath := keyPath + NextKeySuffix
	targetPath, err := durablefile.ResolveLink(nextPath)
	if err != nil {
		return err
	}
	if err := os.Remove(nextPath); err != nil {
		return err
	}
	if !nextTargetPattern.MatchString(targetPath) {
		return nil
	}
	// A link without its target would fail the next rotation.
	if err := durablefile.Sync(filepath.Dir(nextPath)); err != nil {
		return err
	}
	if err := os.Remove(targetPath); err != nil {
		return err
	}
	return durablefile.Sync(filepath.Dir(targetPath))
}

// installNextKey replaces the key at keyPath, or the target of that link, by its successor.
func installNextKey(keyPath string) error {
	targetPath, err := durablefile.ResolveLink(keyPath)
	if err != nil {
		return err
	}
	if targetPath == keyPath {
		return os.Rename(keyPath+NextKeySuffix, keyPath)
	}
	// The successor may be on another file system, so it is copied.
	content, err := readSecretFile(keyPath + NextKeySuffix)
	if err != nil {
		return err
	}
	if err := replaceFile(targetPath, content, secretFileMode); err != nil {
		return err
	}
	return removeNextKey(keyPath)
}
