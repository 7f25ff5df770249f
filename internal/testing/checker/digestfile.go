package checker

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/history"
)

const digestFileVersion = 1

// DigestFile is the JSON file that carries one digest to the machine that runs the check.
type DigestFile struct {
	Version   int           `json:"version"`
	ClusterID config.Hex32  `json:"cluster_id"`
	Log       *LogDigest    `json:"log,omitempty"`
	Clients   *ClientDigest `json:"clients,omitempty"`
}

// NewLogDigestFile digests the log in the directory of a stopped replica.
func NewLogDigestFile(ctx context.Context, path string) (*DigestFile, error) {
	cluster, err := config.LoadClusterIn(path)
	if err != nil {
		return nil, err
	}
	digest, err := DigestReplica(ctx, path)
	return &DigestFile{Version: digestFileVersion, ClusterID: cluster.Fingerprint, Log: digest}, err
}

// NewClientDigestFile digests one or more history files of one cluster.
func NewClientDigestFile(ctx context.Context, paths []string) (*DigestFile, error) {
	reader, err := history.Open(paths[0])
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	digester := NewClientDigester(nil)
	err = history.Scan(paths, func(record *history.Record) error {
		digester.AddRecord(record)
		return ctx.Err()
	})
	return &DigestFile{Version: digestFileVersion, ClusterID: reader.ClusterID, Clients: digester.GetDigest()}, err
}

func decodeDigestFile(data []byte) (*DigestFile, error) {
	var file DigestFile
	if err := json.Unmarshal(data, &file); err != nil || file.Version != digestFileVersion || (file.Log == nil) == (file.Clients == nil) {
		return nil, fmt.Errorf("not a digest file of version %d", digestFileVersion)
	}
	return &file, nil
}

// CheckDigestFiles checks digest files against the log in the directory of a stopped replica.
func CheckDigestFiles(ctx context.Context, replicaPath string, digestPaths []string, unrecordedMembers []int) (Summary, Violations, error) {
	reference, err := NewLogDigestFile(ctx, replicaPath)
	if err != nil {
		return Summary{}, nil, err
	}
	input := Input{ReferenceDigest: reference.Log, UnrecordedMembers: unrecordedMembers}
	for _, path := range digestPaths {
		data, err := os.ReadFile(path)
		if err != nil {
			return Summary{}, nil, err
		}
		switch file, err := decodeDigestFile(data); {
		case err != nil:
			return Summary{}, nil, fmt.Errorf("%s: %w", path, err)
		case file.ClusterID != reference.ClusterID:
			return Summary{}, nil, fmt.Errorf("%s is from cluster %s, expected %s", path, file.ClusterID, reference.ClusterID)
		case file.Clients != nil:
			input.Clients = append(input.Clients, file.Clients)
		case file.Log.Replica != reference.Log.Replica:
			input.Logs = append(input.Logs, file.Log)
		}
	}
	return CheckReplica(ctx, replicaPath, input)
}
