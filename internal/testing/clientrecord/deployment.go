package clientrecord

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

const (
	replicaCount = 4
	gatewayCount = 3
	// bankCount members have gateways in RunInstant.
	bankCount    = 2
	accountCount = 1000
	dayLength    = time.Second
	windowDays   = 2
	// participantPortBlockCount covers the gateway addresses that init gives to participants, after those of the replicas.
	participantPortBlockCount = 1
)

// deployment is a cluster, and the separate gateway processes of member 0. One goroutine at a time controls its processes.
type deployment struct {
	cluster         *localcluster.Cluster
	replicaBinaries [replicaCount]string
	gateways        [gatewayCount]*gatewayProcess
	// secondGateways are those of member 1, if Options.isInstant is set.
	secondGateways  [gatewayCount]*gatewayProcess
	ports           *localcluster.PortReservation
	memberDirectory string
	token           string
	partitions      partitionProxies
	// firstMember is the member number of bank 0.
	firstMember int
}

// start creates and starts the deployment of options. The caller must call Close, also after an error.
func (d *deployment) start(ctx context.Context, options *Options) error {
	var err error
	d.ports, err = localcluster.ReservePorts(replicaCount + bankCount*gatewayCount + participantPortBlockCount)
	if err != nil {
		return err
	}
	if err := d.startReplicas(ctx, options); err != nil {
		return err
	}
	if err := d.startGateways(options, 0); err != nil {
		return err
	}
	d.token = d.gateways[0].token
	if options.isInstant {
		return d.startGateways(options, 1)
	}
	return nil
}

func (d *deployment) getMemberDirectory(bank int) string {
	return d.cluster.Config.GetGenesisMemberPath(d.cluster.Directory, d.firstMember+bank)
}

func (d *deployment) getBankAccount(bank int) payment.Account {
	return payment.GenerateAccount(d.firstMember+bank, d.cluster.Config.CountGenesisMembers())
}

func (d *deployment) listGateways(member int) []*gatewayProcess {
	return [bankCount][]*gatewayProcess{d.gateways[:], d.secondGateways[:]}[member]
}

func readToken(memberDirectory string) (string, error) {
	token, err := os.ReadFile(filepath.Join(memberDirectory, config.GatewayTokenFileName))
	return strings.TrimSpace(string(token)), err
}

func (d *deployment) startGateways(options *Options, member int) error {
	token, err := readToken(d.getMemberDirectory(member))
	if err != nil {
		return err
	}
	for index := range gatewayCount {
		const portsPerProcess = 4
		number := member*gatewayCount + index
		port := d.ports.BasePort + portsPerProcess*(replicaCount+participantPortBlockCount+number)
		gateway := &gatewayProcess{
			binary:    options.selectBinary(index < options.Builds.ReleasedGatewayCount),
			directory: filepath.Join(options.Directory, fmt.Sprint("gateway-", number)),
			port:      port,
			url:       fmt.Sprint("http://127.0.0.1:", port),
			token:     token,
		}
		d.listGateways(member)[index] = gateway
		if err := gateway.createDirectory(d.getMemberDirectory(member), options.HasParticipants); err != nil {
			return err
		}
		if options.isInstant {
			if err := d.partitions.routeGateway(gateway.directory, member); err != nil {
				return err
			}
		}
		if err := gateway.start(); err != nil {
			return err
		}
	}
	return nil
}

func (d *deployment) startReplicas(ctx context.Context, options *Options) error {
	for id := range d.replicaBinaries {
		d.replicaBinaries[id] = options.selectBinary(id < options.Builds.ReleasedReplicaCount)
	}
	root := filepath.Join(options.Directory, "cluster")
	d.memberDirectory = config.GetReplicaPath(root, 0)
	arguments := []string{
		"init", "--dir", root, fmt.Sprint("--replicas=", replicaCount), fmt.Sprint("--base-port=", d.ports.BasePort), fmt.Sprint("--account-count=", accountCount),
	}
	if !options.hasRealDays {
		arguments = append(arguments, fmt.Sprint("--business-day-length=", dayLength), fmt.Sprint("--duplicate-window-days=", windowDays))
	}
	if options.HasParticipants {
		arguments = append(arguments, fmt.Sprint("--participants=", bankCount))
		d.firstMember = replicaCount
	}
	_, err := runProgram(ctx, d.replicaBinaries[0], arguments...)
	if err == nil && options.isInstant {
		err = d.partitions.start(ctx, root, d.ports.BasePort)
	}
	if err != nil {
		return err
	}
	for id := range replicaCount {
		path := filepath.Join(config.GetReplicaPath(root, id), config.SettingsFileName)
		if err := os.WriteFile(path, []byte("[gateway]\ndisabled = true\n"), 0o600); err != nil {
			return err
		}
	}
	d.cluster, err = localcluster.Open(root, localcluster.Options{Command: func(id int, directory string) []string {
		return localcluster.NewReplicaCommand(d.replicaBinaries[id])(id, directory)
	}})
	if err != nil {
		return err
	}
	return d.cluster.Start(d.cluster.ListIDs()...)
}

// Close kills every process. It returns an error if one had exited by itself.
func (d *deployment) Close() error {
	var err error
	for _, gateway := range slices.Concat(d.gateways[:], d.secondGateways[:]) {
		if gateway != nil {
			err = errors.Join(err, gateway.kill())
		}
	}
	if d.cluster != nil {
		err = errors.Join(err, d.cluster.CheckProcesses())
		d.cluster.Close()
	}
	if d.ports != nil {
		d.ports.Release()
	}
	return errors.Join(err, d.partitions.Close())
}

// gatewayProcess is a gateway with a directory of its own.
type gatewayProcess struct {
	binary, directory string
	port              int
	url, token        string
	// isUnreachable makes the next process advertise a closed port, so that no other gateway can forward to it.
	isUnreachable bool
	// command is nil while the gateway is stopped.
	command *exec.Cmd
}

func (g *gatewayProcess) String() string { return filepath.Base(g.directory) }

func (g *gatewayProcess) createDirectory(memberDirectory string, isParticipant bool) error {
	if err := os.Mkdir(g.directory, 0o700); err != nil {
		return err
	}
	names := []string{config.ClusterFileName, config.DescriptorFileName, config.GatewayKeyFileName, config.GatewayTokenFileName}
	if isParticipant {
		names = append(names, config.ParticipantFileName)
	}
	for _, name := range names {
		content, err := os.ReadFile(filepath.Join(memberDirectory, name))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(g.directory, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func (g *gatewayProcess) start() error {
	advertisedPort := g.port
	if g.isUnreachable {
		advertisedPort++
	}
	settings := fmt.Appendf(nil, "[listen]\ngateway = '127.0.0.1:%d'\n[gateway]\nadvertise_address = '127.0.0.1:%d'\n", g.port, advertisedPort)
	if err := os.WriteFile(filepath.Join(g.directory, config.SettingsFileName), settings, 0o600); err != nil {
		return err
	}
	log, err := os.OpenFile(g.directory+".log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(g.binary, "gateway", "--dir", g.directory)
	command.Stderr = log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	g.command = command
	return nil
}

// kill returns an error if the process had exited by itself.
func (g *gatewayProcess) kill() error {
	command := g.command
	if command == nil {
		return nil
	}
	g.command = nil
	if err := command.Process.Kill(); err != nil {
		return err
	}
	_ = command.Wait() // ProcessState holds the result.
	if command.ProcessState.Exited() {
		return fmt.Errorf("%v exited by itself with %v", g, command.ProcessState)
	}
	return nil
}

// readPath returns the body of a GET that bypasses the proxies and the record.
func (g *gatewayProcess) readPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+g.token)
	response, err := singleUseTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s at %v: %s: %s", path, g, response.Status, body)
	}
	return body, err
}

// readJSON decodes the result of readPath into target.
func (g *gatewayProcess) readJSON(ctx context.Context, path string, target any) error {
	body, err := g.readPath(ctx, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, target)
}

// runProgram returns the standard output of program, also if it fails.
func runProgram(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	var stderr strings.Builder
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stderr = &stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("%v: %w: %s", command, err, stderr.String())
	}
	return output, nil
}
