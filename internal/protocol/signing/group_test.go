package signing

import (
	"testing"
)

func TestEveryGroupHasNewCoefficients(t *testing.T) {
	first, second := new(group), new(group)
	seen := map[string]bool{}
	for _, g := range []*group{first, second, first} {
		g.reset()
		for range 2 {
			g.addEquation(&equation{key: &verificationKey{}})
		}
		seen[g.z.String()] = true
	}
	if len(seen) != 3 {
		t.Fatalf("%d different coefficients, expected 3", len(seen))
	}
}
