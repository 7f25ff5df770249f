package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
)

// TemporaryCluster is a Cluster in a new temporary directory, on reserved ports.
type TemporaryCluster struct {
	*Cluster
	ports *PortReservation
}

// CreateTemporary initializes a cluster under options.TemporaryParent and opens it.
// It takes the ports from options.BasePort, not from initOptions.
func CreateTemporary(initOptions config.InitOptions, options Options) (*TemporaryCluster, error) {
	initOptions.BasePort = cmp.Or(options.BasePort, config.DefaultBasePort)
	ports, err := &PortReservation{BasePort: options.BasePort}, initOptions.Validate()
	if err == nil && options.BasePort == 0 {
		participantGroupCount := (initOptions.ParticipantCount + config.PortsPerReplica - 1) / config.PortsPerReplica
		ports, err = ReservePorts(initOptions.ReplicaCount + options.JoinerCount + participantGroupCount)
	}
	if err != nil {
		return nil, err
	}
	initOptions.BasePort = ports.BasePort
	directory, err := os.MkdirTemp(options.TemporaryParent, "viewsync-")
	if err == nil {
		_, err = Initialize(directory, initOptions, options.InitExecutable)
	}
	if err == nil {
		err = PrepareJoiners(directory, initOptions, options.JoinerCount)
	}
	var cluster *Cluster
	if err == nil {
		cluster, err = Open(directory, options)
	}
	if err != nil {
		ports.Release()
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &TemporaryCluster{Cluster: cluster, ports: ports}, nil
}

// Initialize writes the files of a cluster. Unless executable is empty, that viewsync program writes them in its own
// format, with realistic accounts, and only the sizes and the base port of options apply.
func Initialize(directory string, options config.InitOptions, executable string) (*config.Cluster, error) {
	if executable == "" {
		return setup.Initialize(directory, options)
	}
	command := exec.Command(executable, "init", "--dir", directory, "--realistic-accounts",
		fmt.Sprint("--replicas=", options.ReplicaCount), fmt.Sprint("--account-count=", options.AccountCount), fmt.Sprint("--base-port=", options.BasePort))
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return config.LoadClusterIn(directory)
}

// Remove kills every replica and deletes the directory.
func (t *TemporaryCluster) Remove() error {
	t.Close()
	t.ports.Release()
	return os.RemoveAll(t.Directory)
}
