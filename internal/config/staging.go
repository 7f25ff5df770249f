package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"mirova.example/viewsync/internal/support/durablefile"
)

// stagingDirectoryName holds the files of a join until all are durable.
const stagingDirectoryName = "join" + durablefile.PartialSuffix

// installClusterFiles adds the genesis file, the cluster file and the output of writeState to the directory at path. It
// can be repeated after a failure or a crash. The cluster file arrives last, so no replica has run before that.
func installClusterFiles(path string, cluster *Cluster, genesisFile []byte, writeState func(stagingPath string) error) error {
	if err := checkUninitialized(path, ClusterFileName); err != nil {
		return err
	}
	stagingPath := filepath.Join(path, stagingDirectoryName)
	if dataErr := checkUninitialized(path, DataDirectoryName); dataErr == nil {
		if err := stageClusterFiles(stagingPath, cluster, genesisFile, writeState); err != nil {
			return errors.Join(err, os.RemoveAll(stagingPath))
		}
	} else if staged, err := LoadCluster(filepath.Join(stagingPath, ClusterFileName)); err != nil || staged.Fingerprint != cluster.Fingerprint {
		return dataErr // Otherwise an earlier call was interrupted among the renames, and its log stays.
	}
	for _, name := range []string{GenesisFileName, EpochsFileName, DataDirectoryName, ClusterFileName} {
		err := os.Rename(filepath.Join(stagingPath, name), filepath.Join(path, name))
		if err == nil {
			err = errors.Join(durablefile.Sync(path), durablefile.Sync(stagingPath))
		}
		if err != nil && (name == ClusterFileName || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
	}
	return errors.Join(os.Remove(stagingPath), durablefile.Sync(path))
}

func checkUninitialized(path, name string) error {
	_, err := os.Lstat(filepath.Join(path, name))
	if err == nil {
		return fmt.Errorf("%s is already initialized: it has %s, which is never overwritten", path, name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func stageClusterFiles(stagingPath string, cluster *Cluster, genesisFile []byte, writeState func(stagingPath string) error) error {
	if err := os.RemoveAll(stagingPath); err != nil {
		return err
	}
	if err := createEmptyDirectory(stagingPath, replicaDirectoryMode); err != nil {
		return err
	}
	if cluster.Genesis.HasFile() {
		if err := writeNewFile(filepath.Join(stagingPath, GenesisFileName), genesisFile, secretFileMode); err != nil {
			return err
		}
	}
	if err := writeState(stagingPath); err != nil {
		return err
	}
	return cluster.Write(filepath.Join(stagingPath, ClusterFileName))
}
