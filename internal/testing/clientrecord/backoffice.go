package clientrecord

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
)

// BackOfficeClient reconciles with receipts, statements, day reports and the stream, defunds its account, and opens accounts.
var BackOfficeClient = ClientKind{
	name: "office", workloads: []workload{(*client).runBackOffice}, payOnce: (*client).postPayment, followsRedirects: true, canReuseID: true,
}

// runBackOffice reads the day of a new payment, which may still be open, and an earlier one.
func (c *client) runBackOffice(ctx context.Context) {
	row := c.newPayment("")
	day := parseDay(c.sendPayment(ctx, row, unlimitedAttempts).body.BusinessDay)
	if day == 0 {
		return
	}
	earlierDay := day - 1 - c.random.IntN(windowDays+2)
	for _, target := range []string{
		"/v1/payments/" + row.ID + "/receipt", "/v1/statements/" + formatDay(day), "/v1/statements/" + formatDay(earlierDay), "/v1/days/" + formatDay(earlierDay),
	} {
		c.sendRequest(ctx, newRequest(http.MethodGet, target, nil), unlimitedAttempts)
	}
	c.readNextPage(ctx)

	defunding := c.newPayment("")
	defunding.Purpose = purposeDefunding
	defunding.Creditor = ""
	c.sendRefusedPayment(ctx, defunding)

	accounts := []string{c.newName(), c.newName()}
	c.sendRequest(ctx, newRequest(http.MethodPost, "/v1/accounts", map[string]string{"account": accounts[0]}), 2)
	c.sendRequest(ctx, newRequest(http.MethodPost, accountBatchesPath, map[string]any{"accounts": accounts}), 2)
	for _, account := range accounts {
		c.sendRequest(ctx, newRequest(http.MethodGet, "/v1/accounts/"+account, nil), unlimitedAttempts)
	}
}

const accountBatchesPath = "/v1/account-batches"

// dayRead is a statement or a day report.
type dayRead struct {
	*Exchange
	date     string
	isClosed bool
	// bookings is nil for a day report. It has the result of formatBooking for each row of a statement.
	bookings []string
	// balanceChange is the member's closing balance less its opening balance.
	balanceChange int64
}

// opening is the confirmation that an account exists.
type opening struct {
	*Exchange
	account string
	isNew   bool
}

func formatBooking(side, paymentID, amount string, sequence, index any) string {
	return fmt.Sprintf("%s %s %s %v-%v", side, paymentID, amount, sequence, index)
}

func (d *dayRead) setBalances(openingBalance, closingBalance string) error {
	opened, err := parseAmount(openingBalance)
	if err != nil {
		return err
	}
	closed, err := parseAmount(closingBalance)
	d.balanceChange = closed - opened
	return err
}

func (o *observations) addStatement(exchange *Exchange, target *url.URL) error {
	rows, err := csv.NewReader(strings.NewReader(exchange.ResponseBody)).ReadAll()
	if err != nil {
		return err
	}
	// A statement of v0.4.0 has fewer columns after these.
	const entryColumn, balanceColumn, amountColumn, idColumn, sequenceColumn, indexColumn = 0, 3, 4, 6, 7, 8
	lastRow := rows[len(rows)-1]
	if len(rows) < 3 || !strings.HasSuffix(lastRow[entryColumn], "closing_balance") {
		return fmt.Errorf("the statement ends with %q, expected a closing balance", lastRow)
	}
	added := &dayRead{Exchange: exchange, date: path.Base(target.Path), isClosed: lastRow[entryColumn] == "closing_balance", bookings: []string{}}
	for _, row := range rows[2 : len(rows)-1] {
		added.bookings = append(added.bookings, formatBooking(row[entryColumn], row[idColumn], row[amountColumn], row[sequenceColumn], row[indexColumn]))
	}
	o.dayReads = append(o.dayReads, added)
	return added.setBalances(rows[1][balanceColumn], lastRow[balanceColumn])
}

func (o *observations) addDayReport(exchange *Exchange, target *url.URL, response *responseBody) error {
	if exchange.Status != http.StatusOK {
		return nil
	}
	if len(response.Day.Members) == 0 {
		return fmt.Errorf("the report of %s has no member", target.Path)
	}
	added := &dayRead{Exchange: exchange, date: path.Base(target.Path), isClosed: true}
	o.dayReads = append(o.dayReads, added)
	return added.setBalances(response.Day.Members[0].OpeningBalance, response.Day.Members[0].ClosingBalance)
}

// addReceipt adds a lookup. The signatures are not verified.
func (o *observations) addReceipt(exchange *Exchange, target *url.URL, response *responseBody) error {
	o.lookups = append(o.lookups, &lookup{
		Exchange: exchange, identifier: path.Base(path.Dir(target.Path)), isFinalAbsence: response.Code == codeNotFound, found: response.Receipt,
	})
	return nil
}

func (o *observations) addOpening(exchange *Exchange, _ *url.URL, response *responseBody) error {
	if exchange.Status == http.StatusOK || exchange.Status == http.StatusCreated {
		o.openings = append(o.openings, &opening{Exchange: exchange, account: response.Account, isNew: exchange.Status == http.StatusCreated})
	}
	return nil
}

func (o *observations) addAccountBatch(exchange *Exchange, _ *url.URL, _ *responseBody) error {
	if exchange.Status != http.StatusOK {
		return nil
	}
	var response struct {
		Outcomes []struct{ Account, Status string }
	}
	if err := json.Unmarshal([]byte(exchange.ResponseBody), &response); err != nil {
		return err
	}
	for _, outcome := range response.Outcomes {
		if outcome.Status == "refused" {
			return fmt.Errorf("the account %s was refused, although no other member opens it", outcome.Account)
		}
		o.openings = append(o.openings, &opening{Exchange: exchange, account: outcome.Account, isNew: outcome.Status == "opened"})
	}
	return nil
}

// checkDayReads requires the whole history of a closed day, and of an open day a prefix with all that was reported before.
func (c *checker) checkDayReads() {
	bookingsByDate := map[string][]string{}
	balanceChanges := map[string]int64{}
	for _, entry := range c.executions {
		if entry.Status != statusSettled {
			continue
		}
		amount, _ := parseAmount(entry.Amount) // checkBalances reports an invalid amount.
		date := entry.BusinessDay
		if entry.Purpose != purposeFunding {
			bookingsByDate[date] = append(bookingsByDate[date], formatBooking("debit", entry.ID, entry.Amount, entry.Sequence, entry.Index))
			balanceChanges[date] -= amount
		}
		if entry.Purpose != purposeDefunding {
			bookingsByDate[date] = append(bookingsByDate[date], formatBooking("credit", entry.ID, entry.Amount, entry.Sequence, entry.Index))
			balanceChanges[date] += amount
		}
	}
	for _, read := range c.dayReads {
		expected := bookingsByDate[read.date]
		if read.isClosed {
			c.checkCase(read.balanceChange == balanceChanges[read.date], "the balance changes by %d, expected %d: %v", read.balanceChange, balanceChanges[read.date], read)
		} else {
			count := max(len(read.bookings), c.countReportedBookings(read, expected))
			expected = expected[:min(count, len(expected))]
		}
		if read.bookings != nil {
			c.checkCase(slices.Equal(read.bookings, expected), "the statement has %d entries, expected %q: %v", len(read.bookings), expected, read)
		}
	}
}

// countReportedBookings returns the length of the shortest prefix of bookings with every payment that a response reported before read.
func (c *checker) countReportedBookings(read *dayRead, bookings []string) int {
	for index, booking := range slices.Backward(bookings) {
		wasReported := slices.ContainsFunc(c.attemptsByIdentifier[strings.Fields(booking)[1]], func(earlier *attempt) bool {
			isSamePayment := strings.HasSuffix(booking, fmt.Sprintf(" %d-%d", earlier.outcome.Sequence, earlier.outcome.Index))
			return isSamePayment && earlier.ResponseTime < read.DeliveryTime
		})
		if wasReported {
			return index + 1
		}
	}
	return 0
}

func (c *checker) checkOpenings() {
	newOpenings := map[string]*opening{}
	for _, current := range c.openings {
		if current.isNew {
			c.checkCase(newOpenings[current.account] == nil, "two responses have opened %s: %v%v", current.account, newOpenings[current.account], current)
			newOpenings[current.account] = current
		}
		isLost := slices.ContainsFunc(c.unknownAccountReads[current.account], func(read *Exchange) bool { return read.DeliveryTime > current.ResponseTime })
		c.checkCase(!isLost, "the account %s is unknown after %v", current.account, current)
	}
}
