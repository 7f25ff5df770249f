package config

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"mirova.example/viewsync/internal/support/durablefile"
)

// formatJoinMarker returns the line with which a descriptor records its join, so that a backup of the keys and the
// descriptor records it too. It is a comment, because earlier releases refuse unknown keys.
func formatJoinMarker(cluster *Cluster) []byte {
	return fmt.Appendf(nil, "# Keep this line: joined cluster %s", cluster.Fingerprint)
}

// checkJoinMarker returns an error if the descriptor in path records a join of cluster.
func checkJoinMarker(path string, cluster *Cluster) error {
	content, err := os.ReadFile(filepath.Join(path, DescriptorFileName))
	if err != nil || !bytes.Contains(content, formatJoinMarker(cluster)) {
		return err
	}
	return fmt.Errorf("%s was already initialized for this cluster, and a second genesis log would hide the loss of its votes; "+
		"if %s or the cluster's genesis.bin is missing, copy it from a backup or any member, then start the replica", path, ClusterFileName)
}

// writeJoinMarker appends the marker of cluster to the descriptor in path.
func writeJoinMarker(path string, cluster *Cluster) error {
	descriptorPath := filepath.Join(path, DescriptorFileName)
	content, err := os.ReadFile(descriptorPath)
	if err != nil {
		return err
	}
	return durablefile.Replace(descriptorPath, publicFileMode, func(writer io.Writer) error {
		_, err := fmt.Fprintf(writer, "%s\n%s\n", content, formatJoinMarker(cluster))
		return err
	})
}
