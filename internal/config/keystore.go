package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"
)

// A protected key file is one PEM block. Its body is the output of keys.store_command. See journal/key-commands.md.
const (
	protectedKeyPEMType = "VIEWSYNC PROTECTED KEY"
	idHeader            = "Key-ID"
	// digestHeader holds computeSecretDigest of the secret, so that a wrong output of keys.load_command is never used.
	digestHeader = "SHA-256"
	// publicKeyHeader exists for an Ed25519 key, so that a search runs no command for the other files.
	publicKeyHeader = "Public-Key"

	// keyLoadRetryInterval is the time for which a failed load is the result of later ones.
	keyLoadRetryInterval = time.Second
	// unlimitedWait leaves the wait for a load to keys.command_timeout.
	unlimitedWait = time.Duration(1<<63 - 1)
)

// keyIDPattern keeps a key ID safe as part of a path or of a shell word.
var keyIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// KeyStore reads and writes secret files, in plain form or through the [keys] commands of a directory.
type KeyStore struct {
	// Directory holds the settings.toml that names the commands.
	Directory string
}

// GetKeyStore returns the store of the directory's keys.
func (d *Directory) GetKeyStore() KeyStore { return KeyStore{d.Path} }

// keyFile is the content of a secret file.
type keyFile struct {
	path string
	// content is the secret, or the output of keys.store_command if id is set.
	content   []byte
	id        string
	digest    Hex32
	publicKey string
}

func computeSecretDigest(secret []byte) Hex32 { return sha256.Sum256(bytes.TrimSpace(secret)) }

func readKeyFile(path string) (*keyFile, error) {
	content, err := readSecretFile(path)
	if err != nil {
		return nil, err
	}
	return parseKeyFile(path, content)
}

func parseKeyFile(path string, content []byte) (*keyFile, error) {
	if !bytes.Contains(content, []byte(protectedKeyPEMType)) {
		return &keyFile{path: path, content: content}, nil
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != protectedKeyPEMType {
		return nil, newInvalidFileError("%s: the PEM block of type %s is damaged", path, protectedKeyPEMType)
	}
	file := &keyFile{path: path, content: block.Bytes, id: block.Headers[idHeader], publicKey: block.Headers[publicKeyHeader]}
	if !keyIDPattern.MatchString(file.id) || file.digest.UnmarshalText([]byte(block.Headers[digestHeader])) != nil {
		return nil, newInvalidFileError("%s: the header %s or %s is damaged", path, idHeader, digestHeader)
	}
	return file, nil
}

func (f *keyFile) isProtected() bool { return f.id != "" }

// loadSecret runs keys.load_command for a protected file.
func (f *keyFile) loadSecret(commands *keyCommands) ([]byte, error) {
	secret, err := commands.runLoad(f.id, f.content)
	if err == nil && computeSecretDigest(secret) != f.digest {
		return nil, fmt.Errorf("keys.load_command printed %d bytes that differ from the stored key", len(secret))
	}
	return secret, err
}

// verifyStorage loads a secret that has just been stored, before and after an unused key is stored too. A command that
// overwrites one entry of a vault would otherwise destroy each key when it stores the next.
func (f *keyFile) verifyStorage(commands *keyCommands) error {
	if _, err := f.loadSecret(commands); err != nil {
		return err
	}
	_, unusedKey, err := generateKeyFile()
	if err != nil {
		return err
	}
	if _, err := commands.runStore(rand.Text(), unusedKey); err != nil {
		return err
	}
	if _, err := f.loadSecret(commands); err != nil {
		return fmt.Errorf("%w; if keys.store_command replaces an earlier key, let it name each entry by $%s", err, keyIDVariable)
	}
	return nil
}

func newKeyCommandError(path string, cause error) error {
	return fmt.Errorf("%w for %s: %s", ErrKeyCommand, path, cause.Error())
}

// keyLoad is one run of keys.load_command. Its results are valid once done is closed.
type keyLoad struct {
	startTime, endTime time.Time
	done               chan struct{}
	secret             []byte
	err                error
}

func (l *keyLoad) isDone() bool {
	select {
	case <-l.done:
		return true
	default:
		return false
	}
}

// keyCache holds each secret that this process has read, so that a later failure of the command affects none in use.
var keyCache = struct {
	mutex   sync.Mutex
	secrets map[Hex32][]byte
	// loads holds the running or failed load of each key ID.
	loads map[keyLoadID]*keyLoad
}{secrets: map[Hex32][]byte{}, loads: map[keyLoadID]*keyLoad{}}

type keyLoadID struct {
	store KeyStore
	id    string
}

func cacheSecret(secret []byte) {
	keyCache.mutex.Lock()
	defer keyCache.mutex.Unlock()
	keyCache.secrets[computeSecretDigest(secret)] = secret
}

// startLoad returns the secret of the protected file if that is cached, and otherwise its load.
func (s KeyStore) startLoad(file *keyFile) ([]byte, *keyLoad) {
	keyCache.mutex.Lock()
	defer keyCache.mutex.Unlock()
	if secret, exists := keyCache.secrets[file.digest]; exists {
		return secret, nil
	}
	loadID := keyLoadID{s, file.id}
	if load := keyCache.loads[loadID]; load != nil && (!load.isDone() || time.Since(load.endTime) < keyLoadRetryInterval) {
		return nil, load
	}
	load := &keyLoad{startTime: time.Now(), done: make(chan struct{})}
	keyCache.loads[loadID] = load
	go func() {
		defer close(load.done)
		settings, err := readKeySettings(s.Directory)
		if err == nil {
			load.secret, err = file.loadSecret(&settings.Keys)
		}
		load.endTime = time.Now()
		if err != nil {
			load.err = newKeyCommandError(file.path, err)
			return
		}
		cacheSecret(load.secret)
	}()
	return nil, load
}

// errKeyLoading means that keys.load_command is still running.
var errKeyLoading = errors.New("keys.load_command is running")

// openSecret returns the secret of file, or errKeyLoading once its load has run for maxWait.
func (s KeyStore) openSecret(file *keyFile, maxWait time.Duration) ([]byte, error) {
	if !file.isProtected() {
		return file.content, nil
	}
	secret, load := s.startLoad(file)
	if load == nil {
		return secret, nil
	}
	select {
	case <-load.done:
	case <-time.After(maxWait - time.Since(load.startTime)):
	}
	if !load.isDone() {
		return nil, errKeyLoading
	}
	return load.secret, load.err
}

// ReadSecret returns the plain content of the secret file at path, which other users cannot access.
func (s KeyStore) ReadSecret(path string) ([]byte, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	return s.openSecret(file, unlimitedWait)
}

// ReadPrivateKey is ReadSecret for an Ed25519 key in PKCS #8 PEM form.
func (s KeyStore) ReadPrivateKey(path string) (ed25519.PrivateKey, error) {
	file, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	return s.openPrivateKey(file, unlimitedWait)
}

func (s KeyStore) openPrivateKey(file *keyFile, maxWait time.Duration) (ed25519.PrivateKey, error) {
	secret, err := s.openSecret(file, maxWait)
	if err != nil {
		return nil, err
	}
	key, err := parsePrivateKey(file.path, secret)
	if err == nil {
		cacheSecret(secret) // A plain file may be protected while this process runs.
	}
	return key, err
}

// encodeSecret returns the content of the file at path for secret. If the directory has [keys] commands, that is a
// protected file from which keys.load_command has just returned secret.
func (s KeyStore) encodeSecret(path string, secret []byte) ([]byte, error) {
	settings, err := readKeySettings(s.Directory)
	if err != nil {
		return nil, err
	}
	if len(settings.Keys.Store) == 0 {
		return secret, nil
	}
	file := &keyFile{id: rand.Text(), digest: computeSecretDigest(secret)}
	file.content, err = settings.Keys.runStore(file.id, secret)
	if err == nil {
		err = file.verifyStorage(&settings.Keys)
	}
	if err != nil {
		return nil, newKeyCommandError(path, err)
	}
	cacheSecret(secret)
	headers := map[string]string{idHeader: file.id, digestHeader: file.digest.String()}
	if key, err := parsePrivateKey(path, secret); err == nil {
		headers[publicKeyHeader] = GetPublicKey(key).String()
	}
	return pem.EncodeToMemory(&pem.Block{Type: protectedKeyPEMType, Headers: headers, Bytes: file.content}), nil
}
