package httpserver

import (
	"context"
	"errors"
	"net/http"

	"mirova.example/viewsync/internal/gateway/checkpoint"
	"mirova.example/viewsync/internal/gateway/election"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/health"
)

// Status describes one gateway. It holds no payment data.
type Status struct {
	Member protocol.MemberID `json:"member"`
	election.Status
	DiskLoss checkpoint.DiskLoss `json:"disk_loss"`
	Problems []health.Problem    `json:"problems"`
}

func (s *Server) getStatus(_ context.Context, writer http.ResponseWriter, _ *http.Request) error {
	writeBody(writer, http.StatusOK, &Status{Member: s.Member, Status: s.Elector.GetStatus(), DiskLoss: s.Checkpoints.EstimateDiskLoss(), Problems: s.Health.ListProblems()})
	return nil
}

func (s *Server) getMetrics(_ context.Context, writer http.ResponseWriter, request *http.Request) error {
	serveDownload(request, func() (isTruncated bool) {
		s.Health.NewMetricsHandler().ServeHTTP(writer, request)
		return http.NewResponseController(writer).Flush() != nil
	})
	return nil
}

func (s *Server) checkProblems(context.Context, http.ResponseWriter, *http.Request) error {
	err := health.CheckReadiness(s.Health.ListProblems())
	// A problem appears only after a delay, so its absence says nothing about a gateway that has just started.
	if err == nil && !s.Elector.HasCaughtUp() && s.Elector.GetStatus().Role != election.RoleStandby {
		return errors.New("the replicas have not confirmed the gateway's outbox since its start")
	}
	return err
}

// newAdminHandler serves, without a token, what a replica's admin address serves for an embedded gateway.
func (s *Server) newAdminHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
	for pattern, serve := range map[string]endpoint{"GET /v1/status": s.getStatus, "GET /metrics": s.getMetrics, "GET /readyz": s.checkProblems} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(request.Context(), writer, request); err != nil {
				writeError(writer, err)
			}
		})
	}
	return mux
}
