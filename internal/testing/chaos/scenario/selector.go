package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Selector is a comma-separated list of terms that is resolved when its step runs. A term with the
// prefix "!" removes replicas that earlier terms selected.
//
//	5, 0-9             replica numbers
//	leader, leader+2   the current leader; the leader two views later
//	leaders:K          the current leader and the K-1 after it
//	next:K             the K leaders after the current one
//	followers:K        the K replicas whose turn to lead comes last, not counting Byzantine replicas
//	all, liars, NAME   a built-in group, or one that an earlier step named
//
// K is a number or "f".
type Selector string

const (
	groupAll               = "all"
	groupByzantineReplicas = "liars"
)

// Roles is the state against which selectors are resolved.
type Roles struct {
	Leader int
	// MemberCount bounds replica numbers. The group "all" holds only the current voters.
	MemberCount int

	groups map[string][]int
}

// NewRoles returns the roles in view 1. behaviors is the result of Scenario.ResolveByzantineReplicas, or nil.
func NewRoles(replicaCount int, behaviors [][]string) *Roles {
	roles := &Roles{Leader: 1, MemberCount: replicaCount, groups: map[string][]int{groupByzantineReplicas: nil}}
	for replica := range replicaCount {
		roles.groups[groupAll] = append(roles.groups[groupAll], replica)
		if behaviors != nil && len(behaviors[replica]) > 0 {
			roles.groups[groupByzantineReplicas] = append(roles.groups[groupByzantineReplicas], replica)
		}
	}
	return roles
}

// SetGroup makes name a selector term for replicas.
func (r *Roles) SetGroup(name string, replicas []int) { r.groups[name] = replicas }

// SetVoters replaces the group "all" with voters, which are in ascending order.
func (r *Roles) SetVoters(voters []int) { r.groups[groupAll] = voters }

// listRotation returns the voters in the order in which they lead, from the current leader on.
func (r *Roles) listRotation() []int {
	voters := r.groups[groupAll]
	index, _ := slices.BinarySearch(voters, r.Leader)
	return slices.Concat(voters[index:], voters[:index])
}

// Resolve returns the selected replicas in order of first mention. An empty selection is an error.
func (r *Roles) Resolve(selector Selector) ([]int, error) {
	var selected []int
	for term := range strings.SplitSeq(string(selector), ",") {
		term, isExcluded := strings.CutPrefix(strings.TrimSpace(term), "!")
		replicas, err := r.resolveTerm(term)
		if err != nil {
			return nil, fmt.Errorf("selector %q: %w", selector, err)
		}
		for _, replica := range replicas {
			switch index := slices.Index(selected, replica); {
			case isExcluded && index >= 0:
				selected = slices.Delete(selected, index, index+1)
			case !isExcluded && index < 0:
				selected = append(selected, replica)
			}
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("selector %q selects no replica", selector)
	}
	return selected, nil
}

// ResolvePartition resolves the groups of a partition, which must not overlap.
func (r *Roles) ResolvePartition(selectors []Selector) ([][]int, error) {
	var groups [][]int
	isAssigned := make([]bool, r.MemberCount)
	for _, selector := range selectors {
		group, err := r.Resolve(selector)
		if err != nil {
			return nil, err
		}
		for _, replica := range group {
			if isAssigned[replica] {
				return nil, fmt.Errorf("replica %d is in more than one group", replica)
			}
			isAssigned[replica] = true
		}
		groups = append(groups, group)
	}
	return groups, nil
}

func (r *Roles) resolveTerm(term string) ([]int, error) {
	if group, found := r.groups[term]; found {
		return group, nil
	}
	if term == "leader" {
		return []int{r.Leader}, nil
	}
	if text, found := strings.CutPrefix(term, "leader+"); found {
		offset, err := r.parseNumber(text)
		return []int{r.listRotation()[offset%len(r.groups[groupAll])]}, err
	}
	if role, text, found := strings.Cut(term, ":"); found {
		count, err := r.parseNumber(text)
		if err != nil {
			return nil, err
		}
		return r.resolveRole(role, count)
	}
	if term == "" || term[0] < '0' || term[0] > '9' {
		return nil, fmt.Errorf("unknown term %q", term)
	}
	firstText, lastText, isRange := strings.Cut(term, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := r.parseNumber(firstText)
	last, lastErr := r.parseNumber(lastText)
	switch {
	case firstErr != nil:
		return nil, firstErr
	case lastErr != nil:
		return nil, lastErr
	case last < first:
		return nil, fmt.Errorf("range %q is descending", term)
	}
	var replicas []int
	for replica := first; replica <= last; replica++ {
		replicas = append(replicas, replica)
	}
	return replicas, nil
}

func (r *Roles) resolveRole(role string, count int) ([]int, error) {
	rotation := r.listRotation()
	if count >= len(rotation) {
		return nil, fmt.Errorf("count is %d, expected fewer than the %d voters", count, len(rotation))
	}
	switch role {
	case "leaders":
		return rotation[:count], nil
	case "next":
		return rotation[1 : count+1], nil
	case "followers":
		followers := slices.DeleteFunc(rotation[1:], func(replica int) bool { return slices.Contains(r.groups[groupByzantineReplicas], replica) })
		if count > len(followers) {
			return nil, errors.New("the cluster has too few correct followers")
		}
		return followers[len(followers)-count:], nil
	}
	return nil, fmt.Errorf("unknown role %q, expected leaders, next or followers", role)
}

func (r *Roles) parseNumber(text string) (int, error) {
	if text == "f" {
		return (len(r.groups[groupAll]) - 1) / 3, nil
	}
	number, err := strconv.Atoi(text)
	if err != nil || number < 0 || number >= r.MemberCount {
		return 0, fmt.Errorf("%q is not a number from 0 to %d", text, r.MemberCount-1)
	}
	return number, nil
}
