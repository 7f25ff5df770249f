package scenario

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/byzantine"
)

func TestResolveSelectors(t *testing.T) {
	roles := NewRoles(7, [][]string{3: {"mute"}, 6: nil})
	roles.Leader = 5
	roles.SetGroup("away", []int{2, 0})
	for selector, expected := range map[Selector][]int{
		"leader":            {5},
		"leader+3":          {1},
		"leaders:3":         {5, 6, 0},
		"next:f":            {6, 0},
		"followers:2":       {2, 4},
		"1-3, 2, away":      {1, 2, 3, 0},
		"all,!away,!leader": {1, 3, 4, 6},
		"liars":             {3},
	} {
		if actual, err := roles.Resolve(selector); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("Resolve(%q) = %v, %v, expected %v", selector, actual, err, expected)
		}
	}
	for _, selector := range []Selector{"", "7", "3-1", "-1", "leaders:7", "next:x", "followers:6", "oldest:1", "nobody", "1,!1"} {
		if actual, err := roles.Resolve(selector); err == nil {
			t.Errorf("Resolve(%q) = %v, expected an error", selector, actual)
		}
	}
}

func parseAndValidate(text string) error {
	scenario, err := parseScenario([]byte(text))
	if err != nil {
		return err
	}
	return scenario.Validate(byzantine.ListBehaviors())
}

func TestInvalidScenarioNamesItsMistake(t *testing.T) {
	for text, expected := range map[string]string{
		`replicas = 3`:                                "replicas is 3",
		`replica = 7`:                                 `line 1: unknown key "replica"`,
		`replicas = 7`:                                "no steps",
		`steps = [{action = "explode"}]`:              `step 1: action is "explode"`,
		`steps = [{action = "kill"}]`:                 "kill requires replicas",
		`steps = [{action = "heal", peers = "1"}]`:    "heal does not accept peers",
		`steps = [{action = "wait", after = "-1s"}]`:  "duration is -1s",
		`steps = [{action = "wait", until = "dawn"}]`: `until is "dawn"`,
		`steps = [{action = "wait"}, {action = "start", replicas = "away"}]`:                  `step 2: selector "away"`,
		`steps = [{action = "partition", groups = ["0-3", "3-6"]}]`:                           "replica 3 is in more than one group",
		`steps = [{action = "flip_bits", replicas = "1", files = "../*", count = 1}]`:         "inside the data directory",
		"steps = [{action = \"wait\"}]\nliars = [{replicas = \"0-10\", behaviors = [\"a\"]}]": "11 Byzantine replicas",
		"steps = [{action = \"wait\"}]\nliars = [{replicas = \"0\", behaviors = [\"a\"]}]":    `behavior is "a"`,
	} {
		if err := parseAndValidate(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", text, err, expected)
		}
	}
}

func TestRepositoryScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, error %v", len(paths), err)
	}
	for _, path := range paths {
		scenario, err := Read(path)
		if err == nil {
			err = scenario.Validate(byzantine.ListBehaviors())
		}
		if err != nil {
			t.Errorf("%s: %v", path, err)
		} else if scenario.Description == "" {
			t.Errorf("%s has no description", path)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`steps = [{action = "kill", replicas = "leaders:f,!2-3", name = "away", after = "1s"}]`)
	f.Fuzz(func(t *testing.T, text string) {
		if err := parseAndValidate(text); err != nil && err.Error() == "" {
			t.Fatal("the error has no message")
		}
	})
}
