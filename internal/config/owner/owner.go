// Package owner keeps a process from writing files that the service of a replica directory could not use.
package owner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"mirova.example/viewsync/internal/config"
)

const rootUserID = 0

// CheckWriter returns an error if the replica directory at path, which need not exist, belongs to a service that
// runs as another user than userID. A file of root says nothing about that user, and neither does one that a group
// shares, except that root is not that user.
func CheckWriter(path string, userID int) error {
	directory := config.Directory{Path: path}
	for _, name := range []string{
		directory.GetStorePath(), directory.GetGatewayPath(), filepath.Join(path, config.ReplicaKeyFileName), filepath.Join(path, config.GatewayKeyFileName),
	} {
		info, err := os.Stat(name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			continue
		}
		if err != nil {
			return err
		}
		switch ownerID, isPrivate := int(info.Sys().(*syscall.Stat_t).Uid), info.Mode().Perm()&0o077 == 0; {
		case ownerID == rootUserID:
		case ownerID == userID:
			return nil
		case isPrivate || userID == rootUserID:
			return fmt.Errorf("%s belongs to user %d, who could not use the files that user %d writes; run the command with sudo -u '#%[2]d'", name, ownerID, userID)
		}
	}
	return nil
}
