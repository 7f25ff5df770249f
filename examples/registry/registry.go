package main

import (
	"encoding/json"
	"regexp"
	"strconv"

	"mirova.example/viewsync/application"
)

const (
	// maxNameCount bounds the memory that members can make a replica use.
	maxNameCount = 100_000

	resultInvalid = "invalid"
	resultFull    = "full"
)

var namePattern = regexp.MustCompile(`^[a-z0-9-]{1,32}$`)

// registry gives each name to the first member that claims it. An instruction is a name. Its result is
// the number of the owner in decimal, resultInvalid or resultFull.
type registry struct {
	ownerByName map[string]int
}

func (r *registry) LoadGenesis() error {
	r.ownerByName = make(map[string]int)
	return nil
}

func (r *registry) Execute(request *application.Request, results application.ResultWriter) {
	for _, name := range request.Instructions {
		results.WriteResult([]byte(r.claimName(request.Member, string(name))))
	}
}

func (r *registry) claimName(member int, name string) string {
	if !namePattern.MatchString(name) {
		return resultInvalid
	}
	if _, isClaimed := r.ownerByName[name]; !isClaimed {
		if len(r.ownerByName) == maxNameCount {
			return resultFull
		}
		r.ownerByName[name] = member
	}
	return strconv.Itoa(r.ownerByName[name])
}

// Capture must give equal bytes on every replica. encoding/json sorts map keys, so it does.
func (r *registry) Capture() application.Snapshot {
	state, _ := json.Marshal(r.ownerByName) // A map of strings to integers always encodes.
	return application.NewSnapshot(state)
}

func (r *registry) Restore(source application.Source) error {
	state, err := application.ReadState(source)
	if err != nil {
		return err
	}
	r.ownerByName = make(map[string]int)
	return json.Unmarshal(state, &r.ownerByName)
}
