// Package isoschema validates XML against the ISO 20022 schemas, which are not part of this project.
package isoschema

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const directoryVariable = "VIEWSYNC_ISO_SCHEMAS"

// ValidateDocument runs xmllint on document in a subtest, which is skipped unless VIEWSYNC_ISO_SCHEMAS is
// set. That directory must hold messageName with the suffix .xsd.
func ValidateDocument(t *testing.T, messageName, document string) {
	t.Run(messageName, func(t *testing.T) {
		directory := os.Getenv(directoryVariable)
		if directory == "" {
			t.Skip(directoryVariable + " is not set")
		}
		command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", filepath.Join(directory, messageName+".xsd"), "-")
		command.Stdin = strings.NewReader(document)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("xmllint failed with %v: %s", err, output)
		}
	})
}
