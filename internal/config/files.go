package config

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/support/textfile"
)

const (
	publicFileMode       = 0o644
	secretFileMode       = 0o600
	publicDirectoryMode  = 0o755
	replicaDirectoryMode = 0o700

	// maxFileSize exceeds the size of a cluster file with protocol.MaxMembers members.
	maxFileSize = 8 << 20
)

// ErrInvalidFile means that a file was read and that its content is wrong, so reading it again cannot help.
var ErrInvalidFile = errors.New("invalid file")

func newInvalidFileError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidFile, fmt.Errorf(format, arguments...))
}

// readSmallFile returns the decoded content of a text file. It does not report a broken link as a missing file, which a caller may take for defaults.
func readSmallFile(path string) ([]byte, error) {
	content, _, err := readSmallFileAndInfo(path)
	return content, err
}

// readSmallFileAndInfo also returns the attributes of the file that it has read, even if path is replaced meanwhile.
func readSmallFileAndInfo(path string) ([]byte, fs.FileInfo, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		if target, err := os.Readlink(path); err == nil {
			return nil, nil, fmt.Errorf("%s is a link to %s, which does not exist", path, target)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(content) > maxFileSize {
		return nil, nil, newInvalidFileError("%s is larger than %d bytes", path, maxFileSize)
	}
	if err != nil {
		return nil, nil, err
	}
	info, statErr := file.Stat()
	content, err = textfile.Decode(content)
	return content, info, cmp.Or(statErr, err)
}

func readVersionedFile(path string, maxVersion int, target any) error {
	content, err := readSmallFile(path)
	if err != nil {
		return err
	}
	return decodeVersionedTOML(path, content, maxVersion, target)
}

// decodeVersionedTOML checks format_version first, so that a newer file is not reported by its unknown keys.
func decodeVersionedTOML(path string, content []byte, maxVersion int, target any) error {
	var header struct {
		FormatVersion int `toml:"format_version"`
	}
	if toml.Unmarshal(content, &header) == nil && (header.FormatVersion < 1 || header.FormatVersion > maxVersion) {
		return newInvalidFileError("%s: format_version is %d, expected at least 1 and at most %d", path, header.FormatVersion, maxVersion)
	}
	return decodeTOML(path, content, target)
}

// decodeTOML rejects unknown keys and reports errors as one line with path and line number.
func decodeTOML(path string, content []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	if err == nil {
		return nil
	}
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return newInvalidFileError("%s:%d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return newInvalidFileError("%s:%d: %s", path, line, strings.TrimPrefix(invalid.Error(), "toml: "))
	}
	return newInvalidFileError("%s: %w", path, err)
}

func writeTOMLFile(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return writeNewFile(path, content, publicFileMode)
}

// writeNewFile creates and syncs the file at path. It fails if the file exists, and removes an incomplete one.
func writeNewFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists and is never overwritten", path)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// createEmptyDirectory durably creates path, or accepts it if it is a directory that holds at most allowedNames.
func createEmptyDirectory(path string, mode fs.FileMode, allowedNames ...string) error {
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	entries, err := os.ReadDir(path)
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !slices.Contains(allowedNames, entry.Name()) }) {
		return fmt.Errorf("%s is not empty and is never overwritten; choose another directory", path)
	}
	return errors.Join(err, durablefile.Sync(filepath.Join(path, "..")))
}

func hashFile(path string) (Hex32, error) {
	file, err := os.Open(path)
	if err != nil {
		return Hex32{}, err
	}
	defer file.Close()
	hasher := sha256.New()
	if _, err := io.Copy(hasher, file); err != nil {
		return Hex32{}, err
	}
	return Hex32(hasher.Sum(nil)), nil
}
