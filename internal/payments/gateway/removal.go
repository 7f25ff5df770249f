package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/gateway/api"
)

// explainRemoval replaces a failure that had no effect, and that no retry can cure because the member has left.
func (s *server) explainRemoval(err error) error {
	if _, isAnswer := errors.AsType[*api.Error](err); err == nil || isAnswer || s.client.GetEpochs().Latest().IsActive(s.member) {
		return err
	}
	return newError(http.StatusGone, api.CodeMemberRemoved, fmt.Sprintf("member %d has been removed from the cluster; this call sent nothing, "+
		"and no later one will; a remaining member's export shows whether an earlier call paid", s.member))
}
