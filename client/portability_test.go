package client_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

func TestBuildsForOtherSystemsWithoutReplicaCode(t *testing.T) {
	forbidden := regexp.MustCompile(`viewsync/(payment|internal/(payments|gateway|storage|server|core/(chain|commit|execution|governance|sync|ordering|consensus|mempool|pacemaker)|query/queryserver))\b.*`)
	for system, architecture := range map[string]string{"darwin": "arm64", "windows": "amd64"} {
		command := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", ".") // -export compiles each package.
		command.Env = append(os.Environ(), "GOOS="+system, "GOARCH="+architecture, "CGO_ENABLED=0")
		output, err := command.CombinedOutput()
		if err != nil {
			t.Errorf("the client does not build for %s: %v\n%s", system, err, output)
		}
		if names := forbidden.FindAll(output, -1); names != nil {
			t.Errorf("the client links %s on %s", names, system)
		}
	}
}
