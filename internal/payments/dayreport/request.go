package dayreport

import (
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/payment"
)

// NewRequest returns the request to a gateway for the report of a closed business day.
func NewRequest(date payment.Date, report *Report) *api.Request {
	request := &api.Request{Method: http.MethodGet, Path: api.GetDayPath(date), Result: report}
	request.MatchResult = func() error {
		if report.Day.Date != date || len(report.Signatures) == 0 {
			return fmt.Errorf("it is no signed report of %s", date)
		}
		return nil
	}
	return request
}
