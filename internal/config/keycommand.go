package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"mirova.example/viewsync/internal/support/textfile"
)

const (
	defaultKeyCommandTimeout = 10 * time.Second
	// keyCommandPipeTimeout bounds the wait for a child of the command that has inherited its output.
	keyCommandPipeTimeout = time.Second
	maxKeyCommandOutput   = 1 << 20
	// minSecretLineSize excludes the short last line of a PEM block, which other text may contain by chance.
	minSecretLineSize = 12
	// keyIDVariable gives both commands a name that is unique to one stored key, for use in a vault.
	keyIDVariable = "VIEWSYNC_KEY_ID"
)

// ErrKeyCommand means that a protected key cannot be loaded or stored now. The key is not lost, so a caller must not
// treat it as absent. The error wraps no cause, since a missing program would match fs.ErrNotExist.
var ErrKeyCommand = errors.New("key command failed")

// keyCommands is the table [keys] of settings.toml. Each command is a program and its arguments.
type keyCommands struct {
	// Store reads a secret from standard input, and prints a ciphertext or a reference. Load is its inverse.
	Store   []string  `toml:"store_command"`
	Load    []string  `toml:"load_command"`
	Timeout *Duration `toml:"command_timeout"`

	directory string
}

func (k *keyCommands) validate() error {
	if (len(k.Store) == 0) != (len(k.Load) == 0) {
		return errors.New("keys.load_command and keys.store_command must be set together")
	}
	if k.Timeout != nil && k.Timeout.Duration <= 0 {
		return fmt.Errorf("keys.command_timeout is %v, expected more than 0", k.Timeout.Duration)
	}
	return nil
}

// readKeySettings returns settings.toml of directory without defaults. It reads the file on each call, so that a
// running process can load a key that was protected after its start.
func readKeySettings(directory string) (*settingsFile, error) {
	settings := &settingsFile{Settings: &Settings{}}
	settings.Tuning = newTuningTable(&settings.Settings.Tuning)
	path := filepath.Join(directory, SettingsFileName)
	content, info, err := readSmallFileAndInfo(path)
	if errors.Is(err, fs.ErrNotExist) {
		return settings, nil
	}
	if err != nil {
		return nil, err
	}
	if err := decodeTOML(path, content, settings); err != nil {
		return nil, err
	}
	if err := settings.Keys.validate(); err != nil {
		return nil, newInvalidFileError("%s: %w", path, err)
	}
	settings.Keys.directory = directory
	if len(settings.Keys.Load) == 0 {
		return settings, nil
	}
	return settings, checkCommandFileOwner(path, info)
}

func (k *keyCommands) runLoad(id string, stored []byte) ([]byte, error) {
	if len(k.Load) == 0 {
		return nil, fmt.Errorf("the key is protected, but %s has no keys.load_command", filepath.Join(k.directory, SettingsFileName))
	}
	output, err := k.runCommand("keys.load_command", k.Load, id, stored)
	if err != nil {
		return nil, err
	}
	return textfile.Decode(output)
}

func (k *keyCommands) runStore(id string, secret []byte) ([]byte, error) {
	stored, err := k.runCommand("keys.store_command", k.Store, id, secret)
	if containsSecret(stored, secret) {
		return nil, errors.New("keys.store_command printed the key in plain form, expected a ciphertext or a reference")
	}
	return stored, err
}

func (k *keyCommands) runCommand(setting string, arguments []string, id string, input []byte) ([]byte, error) {
	timeout := defaultKeyCommandTimeout
	if k.Timeout != nil {
		timeout = k.Timeout.Duration
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var output, diagnostics limitedBuffer
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir = k.directory
	command.Env = append(os.Environ(), keyIDVariable+"="+id)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &output, &diagnostics
	command.WaitDelay = keyCommandPipeTimeout
	killProcessGroupOnCancel(command)
	err := command.Run()
	switch {
	case err == nil, errors.Is(err, exec.ErrWaitDelay):
		return output.content, nil
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%s did not exit within keys.command_timeout of %v", setting, timeout)
	case containsSecret(diagnostics.content, input) || bytes.Contains(diagnostics.content, []byte(privateKeyPEMType)):
		return nil, fmt.Errorf("%s: %w; its standard error is omitted because it may hold the key", setting, err)
	}
	return nil, fmt.Errorf("%s: %w; standard error: %.300q", setting, err, bytes.TrimSpace(diagnostics.content))
}

// containsSecret reports whether text holds a line of secret other than a PEM boundary.
func containsSecret(text, secret []byte) bool {
	for line := range bytes.FieldsFuncSeq(secret, func(character rune) bool { return character == '\r' || character == '\n' }) {
		if len(line) >= minSecretLineSize && !bytes.HasPrefix(line, []byte("-----")) && bytes.Contains(text, line) {
			return true
		}
	}
	return false
}

// limitedBuffer fails the write that exceeds maxKeyCommandOutput.
type limitedBuffer struct{ content []byte }

func (b *limitedBuffer) Write(data []byte) (int, error) {
	if len(b.content)+len(data) > maxKeyCommandOutput {
		return 0, fmt.Errorf("the output is larger than %d bytes", maxKeyCommandOutput)
	}
	b.content = append(b.content, data...)
	return len(data), nil
}
