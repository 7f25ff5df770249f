package httpserver

import (
	"errors"
	"fmt"
	"net/http"

	"mirova.example/viewsync/internal/payments/api"
)

// explainRemoval replaces a failure that had no effect, and that no retry can cure because the member has left.
func (s *Server) explainRemoval(err error) error {
	// No epoch proves the removal of a participant.
	mayBeMember := s.Reader.IsParticipant() || s.Client.GetEpochs().Latest().IsActive(s.Member)
	if _, isAnswer := errors.AsType[*api.Error](err); err == nil || isAnswer || mayBeMember {
		return err
	}
	return newError(http.StatusGone, api.CodeMemberRemoved, fmt.Sprintf("member %d has been removed from the cluster; this call sent nothing, "+
		"and no later one will; a remaining member's export shows whether an earlier call paid", s.Member))
}
