package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// MaxDuplicateWindowDays bounds Rules.DuplicateWindowDays.
const MaxDuplicateWindowDays = 366

// plan is a valid motion: what it does in words, and the function that does it.
type plan struct {
	description string
	apply       func()
}

// motionKind is one kind of motion. usage is its name followed by one word for each argument.
type motionKind struct {
	usage   string
	newPlan func(ledger *Ledger, version int, arguments []string) (plan, error)
}

var motionKinds = []motionKind{
	{"account-quota MEMBER COUNT", (*Ledger).planAccountQuota},
	{"bank-code CODE MEMBER|none", (*Ledger).planBankCode},
	{"close-time HH:MM ZONE_RULE", (*Ledger).planCloseTime},
	{"duplicate-window DAYS", (*Ledger).planDuplicateWindow},
	{"reassign-accounts LEAVER MEMBER", (*Ledger).planReassignment},
	{"settlement-agent MEMBER|none", (*Ledger).planSettlementAgent},
	{"trial on|off", (*Ledger).planTrial},
}

// ListMotionUsages returns the syntax of each kind of motion.
func ListMotionUsages() (usages []string) {
	for _, kind := range motionKinds {
		usages = append(usages, kind.usage)
	}
	return usages
}

// DescribeMotion implements application.Governed.
func (ledger *Ledger) DescribeMotion(context application.Context, motion application.Motion) (string, error) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	planned, err := ledger.planMotion(context.Version, motion)
	return planned.description, err
}

// ApplyMotion implements application.Governed.
func (ledger *Ledger) ApplyMotion(context application.Context, motion application.Motion) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.table.sequence = context.Sequence
	ledger.advanceCalendar(&context)
	if planned, err := ledger.planMotion(context.Version, motion); err == nil {
		ledger.state.invalidateOpenDay()
		planned.apply()
	}
}

// GetMotionSubject implements application.MotionClassifier.
func (*Ledger) GetMotionSubject(motion application.Motion) string {
	switch motion[0] {
	case "bank-code":
		return motion[0] + " " + motion[1]
	case "account-quota", "reassign-accounts":
		member, _ := strconv.Atoi(motion[1]) // It has several valid spellings, such as 3, 03 and +3.
		return motion[0] + " " + strconv.Itoa(member)
	default:
		return motion[0]
	}
}

func (ledger *Ledger) planMotion(version int, motion application.Motion) (plan, error) {
	for _, kind := range motionKinds {
		if name, _, _ := strings.Cut(kind.usage, " "); name == motion[0] && strings.Count(kind.usage, " ") == len(motion)-1 {
			return kind.newPlan(ledger, version, motion[1:])
		}
	}
	return plan{}, fmt.Errorf("motion is %q, expected one of: %s", strings.Join(motion, " "), strings.Join(ListMotionUsages(), "; "))
}

// ParseInteger reads text, the value of the parameter name, as an integer from lowest to highest.
func ParseInteger(name, text string, lowest, highest int) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil || value < lowest || value > highest {
		return 0, fmt.Errorf("%s is %q, expected %d to %d", name, text, lowest, highest)
	}
	return value, nil
}

func (ledger *Ledger) parseActiveMember(text string) (int, error) {
	members := ledger.state.directory.members
	member, err := ParseInteger("member", text, 0, len(members)-1)
	switch {
	case err != nil:
	case members[member].IsRetired:
		err = fmt.Errorf("member %d has left the cluster", member)
	case ledger.state.isUnusedNumber(member):
		err = fmt.Errorf("member %d does not exist", member)
	}
	return member, err
}

func (ledger *Ledger) planBankCode(_ int, arguments []string) (plan, error) {
	code := arguments[0]
	if !payment.IsValidBankCode(code) {
		return plan{}, fmt.Errorf("bank code is %q, expected a country code and that country's bank identifier, such as DE37040044 or GBNWBK", code)
	}
	current := "no member"
	if owner, isAssigned := ledger.state.directory.bankCodeOwners[code]; isAssigned {
		current = fmt.Sprint("member ", owner)
	}
	const format = "Move bank code %s from %s to %s. Existing accounts keep their owner."
	if arguments[1] == "none" {
		return plan{fmt.Sprintf(format, code, current, "no member"), func() {
			ledger.updateDirectory(func(d *directorySource) { delete(d.bankCodeOwners, code) })
		}}, nil
	}
	member, err := ledger.parseActiveMember(arguments[1])
	return plan{fmt.Sprintf(format, code, current, fmt.Sprint("member ", member)), func() {
		ledger.updateDirectory(func(d *directorySource) { d.bankCodeOwners[code] = member })
	}}, err
}

func (ledger *Ledger) planDuplicateWindow(_ int, arguments []string) (plan, error) {
	days, err := ParseInteger("number of days", arguments[0], 1, MaxDuplicateWindowDays)
	return plan{
		fmt.Sprintf("Change the duplicate window from %d to %d days, from the next business day on.", ledger.state.calendar.WindowDays, days),
		func() { ledger.state.calendar.WindowDays = uint16(days) },
	}, err
}

func (ledger *Ledger) planReassignment(version int, arguments []string) (plan, error) {
	members := ledger.state.directory.members
	leaver, err := ParseInteger("leaver", arguments[0], 0, len(members)-1)
	switch {
	case err != nil:
		return plan{}, err
	case !members[leaver].IsRetired:
		return plan{}, fmt.Errorf("member %d has not left the cluster", leaver)
	case int(members[leaver].Owner) != leaver:
		return plan{}, fmt.Errorf("the accounts of member %d already belong to member %d", leaver, members[leaver].Owner)
	}
	successor, err := ledger.parseReplicaMember(arguments[1])
	return plan{
		fmt.Sprintf("Give all accounts of former member %d, with their balances, and its bank codes to member %d, and unblock them.", leaver, successor),
		func() {
			ledger.updateDirectory(func(d *directorySource) { d.reassignAccounts(leaver, successor) })
			ledger.state.day.reassignBalance(leaver, successor)
			if version >= versionSuccessorClaim {
				ledger.state.payers[successor].requireNewClaim()
			}
		},
	}, err
}

func (ledger *Ledger) planTrial(_ int, arguments []string) (plan, error) {
	description, isValid := map[string]string{
		"on":  "Make this a trial cluster: any session may pay without a claim, so a payment ID CAN SETTLE TWICE. Not for real money.",
		"off": "End the trial: only a member's paying session may pay, and accounts need an assigned bank code.",
	}[arguments[0]]
	if !isValid {
		return plan{}, fmt.Errorf("trial is %q, expected on or off", arguments[0])
	}
	return plan{description, func() { ledger.state.isTrial = arguments[0] == "on" }}, nil
}

func (ledger *Ledger) planAccountQuota(_ int, arguments []string) (plan, error) {
	member, memberError := ledger.parseActiveMember(arguments[0])
	quota, quotaError := ParseInteger("account quota", arguments[1], 0, MaxGenesisAccounts)
	if err := cmp.Or(memberError, quotaError); err != nil {
		return plan{}, err
	}
	return plan{
		fmt.Sprintf("Change the number of accounts that member %d may open from %d to %d.", member, ledger.state.directory.members[member].AccountQuota, quota),
		func() {
			ledger.updateDirectory(func(d *directorySource) { d.members[member].AccountQuota = uint32(quota) })
		},
	}, nil
}

func (ledger *Ledger) planSettlementAgent(_ int, arguments []string) (_ plan, err error) {
	agent, description := payment.NoMember, "Have no settlement agent: money can neither enter nor leave the ledger."
	if arguments[0] != "none" {
		agent, err = ledger.parseReplicaMember(arguments[0])
		description = fmt.Sprintf("Make member %d the only settlement agent: it can add money to, and take money from, ANY MEMBER'S ACCOUNT.", agent)
	}
	return plan{description, func() {
		ledger.updateDirectory(func(d *directorySource) {
			for member := range d.members {
				d.members[member].IsAgent = member == agent
			}
		})
	}}, err
}

func (ledger *Ledger) planCloseTime(version int, arguments []string) (plan, error) {
	minutes, timeError := ParseCloseTime(arguments[0])
	clock, zoneError := NewDayClock(Schedule{ZoneRule: arguments[1], MinutesBeforeMidnight: minutes})
	if zoneError == nil && version >= versionZoneRuleCheck {
		zoneError = clock.CheckTransitions()
	}
	if err := cmp.Or(timeError, zoneError); err != nil {
		return plan{}, err
	}
	s := ledger.state
	if s.clock.DaySeconds > 0 {
		return plan{}, fmt.Errorf("business days last %d seconds in this cluster, so they have no close time", s.clock.DaySeconds)
	}
	return plan{
		fmt.Sprintf("Move the close from %s in zone %s to %s in zone %s, also for the open business day.",
			s.clock.FormatCloseTime(), s.clock.ZoneRule, clock.FormatCloseTime(), clock.ZoneRule),
		func() {
			s.setClock(clock)
			s.rescheduleSequence = ledger.table.sequence
		},
	}, nil
}

// updateDirectory replaces the directory with one whose source update has modified.
func (ledger *Ledger) updateDirectory(update func(*directorySource)) {
	source := ledger.state.directory.directorySource
	source.bankCodeOwners, source.members = maps.Clone(source.bankCodeOwners), slices.Clone(source.members)
	update(&source)
	ledger.state.directory = newDirectory(&ledger.table, source)
}
