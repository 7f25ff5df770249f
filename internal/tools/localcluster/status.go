package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/admin"
)

const (
	statusTimeout = 2 * time.Second
	maxStatusSize = 4 << 20
)

// Status is the body of GET /v1/status.
type Status admin.Status

// IsActive reports whether the replica votes in its installed view.
func (s *Status) IsActive() bool {
	return s.State == admin.StateActive && s.Voting
}

// StatusClient reads status endpoints over persistent connections, without a proxy.
type StatusClient struct {
	client http.Client
}

// NewStatusClient returns a client whose requests time out after statusTimeout.
func NewStatusClient() *StatusClient {
	return &StatusClient{client: http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: statusTimeout}}
}

func (c *StatusClient) readBody(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxStatusSize))
}

// GetStatus decodes the status of the replica at adminAddress into target.
func (c *StatusClient) GetStatus(ctx context.Context, adminAddress string, target any) error {
	url := "http://" + adminAddress + "/v1/status"
	body, err := c.readBody(ctx, url)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, target); err != nil {
		return fmt.Errorf("%s answered with an invalid status: %w", url, err)
	}
	return nil
}

// ReadAdminPage returns the body that replica id serves at path.
func (c *Cluster) ReadAdminPage(ctx context.Context, id int, path string) ([]byte, error) {
	return c.statusClient.readBody(ctx, "http://"+c.Config.Replicas[id].AdminAddress+path)
}

// SumCounter returns the sum over all labels of the named counter of replica id.
func (c *Cluster) SumCounter(ctx context.Context, id int, name string) (sum float64, err error) {
	body, err := c.ReadAdminPage(ctx, id, "/metrics")
	if err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	if err != nil {
		return 0, fmt.Errorf("replica %d answered with invalid metrics: %w", id, err)
	}
	if families[name] == nil {
		return 0, fmt.Errorf("replica %d has no metric %s", id, name)
	}
	for _, metric := range families[name].GetMetric() {
		sum += metric.GetCounter().GetValue()
	}
	return sum, nil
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
func (c *StatusClient) GetSamples(ctx context.Context, cluster *config.Cluster, ids []int) []Sample {
	samples := make([]Sample, len(ids))
	var group sync.WaitGroup
	for index, id := range ids {
		group.Go(func() {
			sample, address := &samples[index], cluster.Replicas[id].AdminAddress
			sample.RequestTime = time.Now()
			sample.Err = c.GetStatus(ctx, address, &sample.Status)
			sample.ResponseTime = time.Now()
			if sample.Err == nil && (sample.ID != id || sample.Fingerprint != cluster.Fingerprint.String()) {
				sample.Err = fmt.Errorf("%s serves replica %d of cluster %.16s, expected replica %d of cluster %.16s",
					address, sample.ID, sample.Fingerprint, id, cluster.Fingerprint)
			}
			sample.ID = id
		})
	}
	group.Wait()
	return samples
}

// GetSamples calls StatusClient.GetSamples for this cluster.
func (c *Cluster) GetSamples(ctx context.Context, ids []int) []Sample {
	return c.statusClient.GetSamples(ctx, c.Config, ids)
}

func (s *Sample) String() string {
	if s.Err != nil {
		return fmt.Sprintf("replica %d: %v", s.ID, s.Err)
	}
	return fmt.Sprintf("replica %d: state %s, voting %t, view %d, last executed %d", s.ID, s.State, s.Voting, s.View, s.LastExecuted)
}
