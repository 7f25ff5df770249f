package httpserver

import (
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
)

// explainRemoval replaces a failure that had no effect, and that no retry can cure because the member has left.
func (s *Server) explainRemoval(err error) error {
	if _, isAnswer := errors.AsType[*api.Error](err); err == nil || isAnswer || !s.Client.IsMemberRemoved() {
		return err
	}
	return newError(http.StatusGone, api.CodeMemberRemoved, fmt.Sprintf("member %d has been removed from the cluster; this call sent nothing, "+
		"and no later one will; a remaining member's export shows whether an earlier call paid", s.Member))
}
