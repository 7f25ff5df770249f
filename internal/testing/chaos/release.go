package chaos

import (
	"debug/buildinfo"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// initializeCluster writes the cluster's files. In a scenario with a release, that release's executable does.
func (r *runner) initializeCluster(directory string, options config.InitOptions) (*config.Cluster, error) {
	if r.scenario.Release == "" {
		return localcluster.Initialize(directory, options, r.options.InitExecutable)
	}
	if err := checkCommit(r.options.ReleaseBinary, r.scenario.Release); err != nil {
		return nil, fmt.Errorf(`the scenario requires --release-binary "$(scripts/build-commit %s)": %w`, r.scenario.Release, err)
	}
	return localcluster.Initialize(directory, options, r.options.ReleaseBinary)
}

// checkCommit fails unless executable was built from commit, which may be abbreviated.
func checkCommit(executable, commit string) error {
	build, err := buildinfo.ReadFile(executable)
	if err == nil && !slices.ContainsFunc(build.Settings, func(setting debug.BuildSetting) bool {
		return setting.Key == "vcs.revision" && strings.HasPrefix(setting.Value, commit)
	}) {
		return fmt.Errorf("%s has version %s, expected a build of commit %s", executable, build.Main.Version, commit)
	}
	return err
}

// getReplicaCommand returns the command of replica id. An upgrade leads from the scenario's release to this
// build, or without a release from this build to the test-only version. Byzantine replicas run this build.
func (r *runner) getReplicaCommand(id int, directory string, behaviors []string) []string {
	switch hasRelease := r.scenario.Release != ""; {
	case hasRelease && !r.isUpgraded[id] && len(behaviors) == 0:
		return []string{r.options.ReleaseBinary, "replica", "--dir", directory}
	case !hasRelease && r.isUpgraded[id]:
		return r.options.GetUpgradedCommand(directory)
	default:
		return r.options.GetCommand(directory, behaviors, r.byzantineReplicas)
	}
}
