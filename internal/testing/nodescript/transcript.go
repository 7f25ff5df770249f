package nodescript

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// transcript collects the output of the current command.
type transcript struct {
	// prefixes selects the events that are printed.
	prefixes  []string
	startedAt time.Duration
	lines     []outputLine
}

type outputLine struct {
	text string
	// delay is the time from the start of the command to the first event with this text.
	delay      time.Duration
	recipients []string
}

func (t *transcript) addLine(text string) { t.lines = append(t.lines, outputLine{text: text}) }

// addEvent records a message to recipient or, if recipient is empty, a mark. Events with equal text share a line.
func (t *transcript) addEvent(now time.Duration, text, recipient string) {
	isSelected := slices.ContainsFunc(t.prefixes, func(prefix string) bool { return strings.HasPrefix(text, prefix) })
	if !isSelected {
		return
	}
	index := slices.IndexFunc(t.lines, func(line outputLine) bool { return line.text == text })
	if index < 0 {
		index = len(t.lines)
		t.lines = append(t.lines, outputLine{text: text, delay: now - t.startedAt})
	}
	if recipient != "" {
		t.lines[index].recipients = append(t.lines[index].recipients, recipient)
	}
}

func (t *transcript) takeOutput() string {
	var output strings.Builder
	for _, line := range t.lines {
		if line.delay > 0 {
			fmt.Fprintf(&output, "after %v: ", line.delay)
		}
		output.WriteString(line.text)
		if len(line.recipients) > 0 {
			slices.Sort(line.recipients)
			output.WriteString(" -> " + strings.Join(line.recipients, ", "))
		}
		output.WriteString("\n")
	}
	t.lines = nil
	return output.String()
}
