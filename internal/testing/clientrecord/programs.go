package clientrecord

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"mirova.example/viewsync/internal/config"
)

// NewSubmitClient returns the kind of client that runs "submit" of the viewsync at binary.
func NewSubmitClient(name, binary string) ClientKind {
	submitBatch := func(c *client, ctx context.Context) {
		rows := []Payment{c.drawPayment(), c.drawPayment(), c.drawPayment()}
		c.submitFile(ctx, binary, rows)
		c.lookUpPayment(ctx, drawElement(c.random, rows))
		c.submitFile(ctx, binary, rows)
	}
	payOnce := func(c *client, ctx context.Context, row Payment) Outcome {
		return c.submitFile(ctx, binary, []Payment{row})[0]
	}
	return ClientKind{name: name, workloads: []workload{submitBatch}, payOnce: payOnce, canReuseID: true}
}

// submitFile records the printed outcomes, and returns them. A row without one has the zero Outcome.
func (c *client) submitFile(ctx context.Context, binary string, rows []Payment) []Outcome {
	operation := c.beginOperation()
	content := []byte("id,debtor,creditor,amount,reference,date,uetr\n")
	for _, row := range rows {
		content = fmt.Appendf(content, "%s,%s,%s,%s,%s,%s,%s\n", row.ID, row.Debtor, row.Creditor, row.Amount, row.Reference, row.Date, row.UETR)
	}
	path := filepath.Join(c.options.Directory, c.name+".csv")
	c.addError(os.WriteFile(path, content, 0o600))
	var output []byte
	output, c.programError = runProgram(ctx, binary, "submit", "--dir", c.deployment.memberDirectory, "--gateway", c.proxy.server.URL, path)
	lines, err := csv.NewReader(bytes.NewReader(output)).ReadAll()
	c.addError(err)
	lines = slices.DeleteFunc(lines, func(fields []string) bool { return fields[0] == "id" })
	outcomes := make([]Outcome, len(rows))
	for index, fields := range lines {
		outcome := Outcome{Status: fields[1], Reason: fields[2]}
		if fields[3] != "" {
			_, err := fmt.Sscan(fields[3]+" "+fields[4], &outcome.Sequence, &outcome.Index)
			c.addError(err)
		}
		outcomes[index] = outcome
		c.recorder.addReport(Report{Operation: operation, Payment: rows[index], Outcome: outcome})
	}
	return outcomes
}

// NewPythonClient returns the kind of client that runs examples/python/pay.py, which is at scriptPath.
func NewPythonClient(scriptPath string) ClientKind {
	payWithShortTimeout := func(c *client, ctx context.Context) {
		const shortTimeout = 50 * time.Millisecond
		// Random faults let only about one cancellation in 15 operations overtake its payment, so a slow run may have none.
		if c.workloadCount == 0 {
			c.proxy.holdNextRequest(c.faultPhase.Done())
			c.runPythonExample(ctx, scriptPath, c.drawPayment(), shortTimeout)
		}
		timeout := drawElement(c.random, []time.Duration{shortTimeout, dayLength})
		c.runPythonExample(ctx, scriptPath, c.drawPayment(), timeout)
	}
	payOnce := func(c *client, ctx context.Context, row Payment) Outcome {
		return c.runPythonExample(ctx, scriptPath, row, progressTimeout)
	}
	return ClientKind{name: "python", workloads: []workload{payWithShortTimeout}, payOnce: payOnce, canReuseID: true}
}

// runPythonExample records the printed outcome, and returns it. It returns the zero Outcome if the program fails.
func (c *client) runPythonExample(ctx context.Context, scriptPath string, row Payment, timeout time.Duration) Outcome {
	report := Report{Operation: c.beginOperation(), Payment: row}
	encoded, err := json.Marshal(row)
	c.addError(err)
	tokenPath := filepath.Join(c.deployment.memberDirectory, config.GatewayTokenFileName)
	var output []byte
	output, c.programError = runProgram(ctx, "python3", scriptPath, c.proxy.server.URL, tokenPath, fmt.Sprint(timeout.Seconds()), string(encoded))
	if c.programError != nil {
		isRefusal := strings.Contains(c.programError.Error(), "refused with status 409")
		if !isRefusal && ctx.Err() == nil {
			c.addError(c.programError)
		}
		return Outcome{}
	}
	c.addError(json.Unmarshal(output, &report.Outcome))
	c.recorder.addReport(report)
	return report.Outcome
}
