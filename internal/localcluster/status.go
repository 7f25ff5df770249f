package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	statusTimeout = 2 * time.Second
	maxStatusSize = 4 << 20
)

// Status holds the documented fields of GET /v1/status.
type Status struct {
	ID                   int    `json:"id"`
	State                string `json:"state"`
	Voting               bool   `json:"voting"`
	View                 uint64 `json:"view"`
	Leader               int    `json:"leader"`
	LastCommitted        uint64 `json:"last_committed"`
	LastExecuted         uint64 `json:"last_executed"`
	BlockHash            string `json:"block_hash"`
	ExecutedInstructions uint64 `json:"executed_instructions"`
	HistoryComplete      bool   `json:"history_complete"`
	StateTransfers       uint64 `json:"state_transfers"`
}

// IsActive reports whether the replica votes in its installed view.
func (s *Status) IsActive() bool {
	return s.State == "active" && s.Voting
}

// StatusClient reads status endpoints over persistent connections, without a proxy.
type StatusClient struct {
	client http.Client
}

// NewStatusClient returns a client whose requests time out after statusTimeout.
func NewStatusClient() *StatusClient {
	return &StatusClient{client: http.Client{Transport: &http.Transport{}, Timeout: statusTimeout}}
}

// GetStatus decodes the status of the replica at adminAddress into target.
func (c *StatusClient) GetStatus(ctx context.Context, adminAddress string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+adminAddress+"/v1/status", nil)
	if err != nil {
		return err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStatusSize))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, target); err != nil {
		return fmt.Errorf("%s answered with an invalid status: %w", request.URL, err)
	}
	return nil
}

// Close closes the idle connections.
func (c *StatusClient) Close() {
	c.client.CloseIdleConnections()
}

// Sample is the result of one status request. Status is valid if Err is nil; it describes the replica
// at an instant between RequestTime and ResponseTime.
type Sample struct {
	Status
	RequestTime  time.Time
	ResponseTime time.Time
	Err          error
}

// GetSamples requests the status of the replicas in ids concurrently and returns the samples in that order.
func (c *Cluster) GetSamples(ctx context.Context, ids []int) []Sample {
	samples := make([]Sample, len(ids))
	var group sync.WaitGroup
	for index, id := range ids {
		group.Go(func() {
			sample := &samples[index]
			sample.ID = id
			sample.RequestTime = time.Now()
			sample.Err = c.statusClient.GetStatus(ctx, c.Config.Replicas[id].AdminAddress, &sample.Status)
			sample.ResponseTime = time.Now()
			if sample.Err == nil && sample.ID != id {
				sample.ID, sample.Err = id, fmt.Errorf("replica %d answered on the admin address of replica %d", sample.ID, id)
			}
		})
	}
	group.Wait()
	return samples
}

func (s *Sample) String() string {
	if s.Err != nil {
		return fmt.Sprintf("replica %d: %v", s.ID, s.Err)
	}
	return fmt.Sprintf("replica %d: state %s, voting %t, view %d, last executed %d", s.ID, s.State, s.Voting, s.View, s.LastExecuted)
}
