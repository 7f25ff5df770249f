package nodescript

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"mirova.example/viewsync/internal/protocol"
)

// command is one command of a script. An argument with a value is an option, and one without is an operand.
// Every method ends the test if an argument is malformed.
type command struct {
	*datadriven.TestData
	t *testing.T
}

func (c command) listOperands() (operands []string) {
	for _, argument := range c.CmdArgs {
		if len(argument.Vals) == 0 {
			operands = append(operands, argument.Key)
		}
	}
	return operands
}

func (c command) getOperand(index int) string {
	operands := c.listOperands()
	if index >= len(operands) {
		c.Fatalf(c.t, "%s has %d operands, expected at least %d", c.Cmd, len(operands), index+1)
	}
	return operands[index]
}

func (c command) getText(option string) (value string) {
	c.MaybeScanArgs(c.t, option, &value)
	return value
}

func (c command) getNumber(option string, defaultValue int) int {
	value := defaultValue
	c.MaybeScanArgs(c.t, option, &value)
	return value
}

func (c command) getView() protocol.View { return protocol.View(c.getNumber("view", 1)) }

// listMembers returns the members that option names, or nil if the option is absent.
func (c command) listMembers(option string) []protocol.MemberID {
	argument, _ := c.Arg(option)
	return c.parseMembers(argument.Vals)
}

func (c command) parseMembers(texts []string) (members []protocol.MemberID) {
	for _, text := range texts {
		member, err := strconv.ParseUint(text, 10, 16)
		if err != nil {
			c.Fatalf(c.t, "parse a member: %v", err)
		}
		members = append(members, protocol.MemberID(member))
	}
	return members
}

func (c command) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		c.Fatalf(c.t, "parse a duration: %v", err)
	}
	return duration
}
