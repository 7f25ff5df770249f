package audit

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/support/durablefile"
)

// An open file has a hidden hard link, so that it survives if its process is killed and another program then deletes it.
const linkPrefix, linkSuffix = ".", ".link"

func getLinkPath(openPath string) string {
	return filepath.Join(filepath.Dir(openPath), linkPrefix+filepath.Base(openPath)+linkSuffix)
}

// listLinkedPaths returns each path in directory for which getLinkPath exists. The path itself may not.
func listLinkedPaths(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory) // createFile reports a directory that cannot be listed.
	for _, entry := range entries {
		path := filepath.Join(directory, strings.TrimSuffix(strings.TrimPrefix(entry.Name(), linkPrefix), linkSuffix))
		if namePattern.MatchString(filepath.Base(path)) && filepath.Base(getLinkPath(path)) == entry.Name() {
			paths = append(paths, path)
		}
	}
	return paths
}

func countLinks(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Nlink) }

// removeLink accepts a missing link, and a directory that the operator has made append-only.
func removeLink(openPath string) error {
	err := os.Remove(getLinkPath(openPath))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// restoreFromLink gives the link of an earlier process a finished name if its file has no other name, and otherwise removes it.
func restoreFromLink(openPath string) error {
	linkPath := getLinkPath(openPath)
	info, err := os.Stat(linkPath)
	if err != nil {
		return err
	}
	if countLinks(info) > 1 {
		return removeLink(openPath)
	}
	if err := errors.Join(repairLastLine(linkPath), durablefile.Sync(linkPath)); err != nil {
		return err
	}
	if err := os.Rename(linkPath, getFinishedPath(openPath, time.Now().Add(time.Second))); err != nil {
		return err
	}
	return durablefile.Sync(filepath.Dir(openPath))
}
