package soak

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/paymentclient"
)

// gatewayProcess is one gateway with a directory of its own.
type gatewayProcess struct {
	// site runs at most one gateway of each member, in the directory layout of a cluster.
	site   *localcluster.Cluster
	url    string
	client *api.Client
}

// getStatus returns the zero status while the gateway does not answer.
func (g *gatewayProcess) getStatus(ctx context.Context) (status election.Status) {
	_ = g.client.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
	return status
}

func getDataPath(cluster *localcluster.Cluster, member int) string {
	return (&config.Directory{Path: config.GetReplicaPath(cluster.Directory, member)}).GetDataPath()
}

// deployment is the processes and directories of a run.
type deployment struct {
	replicas       *localcluster.TemporaryCluster
	gateways       [memberCount][]*gatewayProcess
	payers         [memberCount]*paymentclient.Client
	archivePath    string
	checkpointPath string
	cleanups       []func()
}

func (d *deployment) removeAll() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
}

func (d *deployment) createDirectory(parent string) (string, error) {
	path, err := os.MkdirTemp(parent, "viewsync-soak-")
	if err != nil {
		return "", err
	}
	d.cleanups = append(d.cleanups, func() { _ = os.RemoveAll(path) })
	return filepath.Abs(path)
}

// configureProcess writes the settings of one process, and links its log into the output directory.
func configureProcess(options *Options, cluster *localcluster.Cluster, member int, name, settings string) error {
	logPath, err := filepath.Abs(filepath.Join(options.OutputDirectory, name+".log"))
	return errors.Join(err, os.WriteFile(logPath, nil, 0o644), os.Symlink(logPath, cluster.GetLogPath(member)),
		os.WriteFile(filepath.Join(config.GetReplicaPath(cluster.Directory, member), config.SettingsFileName), []byte(settings), 0o600))
}

func formatReplicaSettings(offlineThrough uint64) string {
	return fmt.Sprintf("[history]\nkeep_gib = %g\noffline_through = %d\n", keepGiB, offlineThrough)
}

func (d *deployment) startReplicas(options *Options, clock Clock, onExit func(int, error)) (err error) {
	initOptions := config.NewInitOptions(memberCount)
	initOptions.AccountCount = uint64(options.AccountCount)
	ledgerOptions := ledgerconfig.NewOptions()
	ledgerOptions.HasRealisticAccounts, ledgerOptions.DuplicateWindowDays = true, windowDays
	if err := ledgerOptions.Apply(&initOptions.ClusterOptions, memberCount); err != nil {
		return err
	}
	if d.archivePath, err = d.createDirectory(options.ArchiveParent); err != nil {
		return err
	}
	d.replicas, err = localcluster.CreateTemporary(initOptions, localcluster.Options{
		Command: func(_ int, path string) []string { return options.GetReplicaCommand(path, clock) }, OnExit: onExit, TemporaryParent: options.ReplicaParent,
	})
	if err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, func() { _ = d.replicas.Remove() })
	for member := range memberCount {
		err = errors.Join(err, os.Symlink(d.archivePath, filepath.Join(config.GetReplicaPath(d.replicas.Directory, member), "archive")),
			configureProcess(options, d.replicas.Cluster, member, fmt.Sprint("replica-", member), formatReplicaSettings(0)))
	}
	if err != nil {
		return err
	}
	return d.replicas.Start(d.replicas.ListIDs()...)
}

// startGateways starts two gateways for each member but stableMember, which has one.
func (d *deployment) startGateways(options *Options, onExit func(int, error)) (err error) {
	if d.checkpointPath, err = d.createDirectory(options.ArchiveParent); err != nil {
		return err
	}
	for siteIndex := range 2 {
		site, basePort, err := d.createSite(options, func(member int, err error) { onExit(member, fmt.Errorf("gateway %d of %w", siteIndex, err)) })
		for member := 0; member < memberCount && err == nil; member++ {
			if siteIndex == 0 || member != stableMember {
				err = d.startGateway(options, site, member, fmt.Sprint("127.0.0.1:", basePort+member))
			}
		}
		if err != nil {
			return err
		}
	}
	for member, gateways := range d.gateways {
		var urls []string
		for _, gateway := range gateways {
			urls = append(urls, gateway.url)
		}
		payer, err := paymentclient.Open(config.GetReplicaPath(d.replicas.Directory, member), urls...)
		if err != nil {
			return err
		}
		d.payers[member], d.cleanups = payer, append(d.cleanups, payer.Close)
	}
	return nil
}

func (d *deployment) createSite(options *Options, onExit func(int, error)) (site *localcluster.Cluster, basePort int, _ error) {
	ports, err := localcluster.ReservePorts(memberCount)
	if err != nil {
		return nil, 0, err
	}
	d.cleanups = append(d.cleanups, ports.Release)
	path, err := d.createDirectory(options.GatewayParent)
	if err == nil {
		err = copyFiles(d.replicas.Directory, path, config.ClusterFileName)
	}
	if err != nil {
		return nil, 0, err
	}
	site, err = localcluster.Open(path, localcluster.Options{Command: func(_ int, path string) []string { return options.GetGatewayCommand(path) }, OnExit: onExit})
	if err == nil {
		d.cleanups = append(d.cleanups, site.Close)
	}
	return site, ports.BasePort, err
}

func (d *deployment) startGateway(options *Options, site *localcluster.Cluster, member int, address string) error {
	path, name := config.GetReplicaPath(site.Directory, member), fmt.Sprintf("gateway-%d-%d", member, len(d.gateways[member]))
	settings := fmt.Sprintf("[listen]\ngateway = %q\n[gateway]\ncheckpoint_directory = %q\ncheckpoint_interval = %q\n",
		address, d.checkpointPath, max(time.Second, options.Duration/checkpointCount))
	err := errors.Join(os.Mkdir(path, 0o700), configureProcess(options, site, member, name, settings),
		copyFiles(config.GetReplicaPath(d.replicas.Directory, member), path,
			config.ClusterFileName, config.DescriptorFileName, config.GatewayKeyFileName, config.GatewayTokenFileName))
	if err != nil {
		return err
	}
	directory, err := config.LoadDirectory(path)
	if err != nil {
		return err
	}
	gateway := &gatewayProcess{site: site, url: "http://" + address}
	if gateway.client, err = api.NewClient(directory, gateway.url); err != nil {
		return err
	}
	d.gateways[member], d.cleanups = append(d.gateways[member], gateway), append(d.cleanups, gateway.client.Close)
	return site.Start(member)
}

func copyFiles(sourceDirectory, targetDirectory string, names ...string) error {
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if err == nil {
			err = os.WriteFile(filepath.Join(targetDirectory, name), content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
