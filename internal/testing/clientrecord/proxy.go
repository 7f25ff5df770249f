package clientrecord

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/support/wait"
)

const (
	// A short hold ends soon after the client's next steps, or after one close of a business day. A long one may
	// outlast the duplicate window.
	maxShortHold = 3 * dayLength / 2
	maxLongHold  = (windowDays + 3) * dayLength
)

type proxyAction int

const (
	actionForward proxyAction = iota
	// actionDropResponse delivers the request, and then fails the client's connection.
	actionDropResponse
	// actionHold sends an error of the proxy at once, and delivers the request later.
	actionHold
	// actionDuplicate forwards the request, and delivers a copy later.
	actionDuplicate
	// actionHoldUntilRelease is actionHold until the client's signal.
	actionHoldUntilRelease
)

// faultyActions is the distribution of actions for a request that changes the ledger.
var faultyActions = []proxyAction{actionForward, actionForward, actionForward, actionForward, actionDropResponse, actionHold, actionHold, actionDuplicate}

// proxy is the load balancer of one client. It injects network faults, and records each delivery to a gateway.
type proxy struct {
	*environment
	server     *httptest.Server
	heldCopies sync.WaitGroup
	// usesKeepAlive is that of the client's kind. It is set before the first request.
	usesKeepAlive bool

	mutex     sync.Mutex
	random    *rand.Rand
	operation string
	gateway   int
	// nextRelease is the argument of holdNextRequest, until that request arrives.
	nextRelease <-chan struct{}
}

func startProxy(environment *environment, random *rand.Rand) *proxy {
	p := &proxy{environment: environment, random: random}
	p.server = httptest.NewServer(p)
	return p
}

// Close returns once every held request has been delivered and recorded.
func (p *proxy) Close() {
	p.server.Close()
	p.heldCopies.Wait()
}

func (p *proxy) setOperation(operation string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.operation = operation
}

func (p *proxy) setGateway(gateway int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.gateway = gateway
}

// holdNextRequest makes the proxy respond to the next request with an error of its own, and deliver it once release is closed.
func (p *proxy) holdNextRequest(release <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.nextRelease = release
}

func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	exchange := Exchange{
		SendTime: p.recorder.getTime(), Method: request.Method, URL: request.RequestURI,
		RequestHeader: request.Header.Clone(), RequestBody: string(body),
	}
	action, release := p.routeRequest(&exchange)
	switch action {
	case actionForward:
		writeResponse(writer, p.deliverRequest(exchange))
	case actionDropResponse:
		p.deliverRequest(exchange)
		panic(http.ErrAbortHandler)
	case actionHold:
		p.holdRequest(exchange)
		http.Error(writer, "the proxy has failed", p.drawErrorStatus())
	case actionHoldUntilRelease:
		p.heldCopies.Go(func() {
			<-release
			p.deliverRequest(exchange)
		})
		http.Error(writer, "the proxy has failed", http.StatusGatewayTimeout)
	case actionDuplicate:
		p.holdRequest(exchange)
		writeResponse(writer, p.deliverRequest(exchange))
	}
}

// routeRequest sets the operation and the gateway of exchange, and draws its fault.
func (p *proxy) routeRequest(exchange *Exchange) (_ proxyAction, release <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasFaults := p.faultPhase.Err() == nil
	if hasFaults && p.random.IntN(3) == 0 {
		p.gateway = p.random.IntN(gatewayCount)
	}
	exchange.Operation = p.operation
	exchange.Gateway = p.gateway
	if p.nextRelease != nil {
		release, p.nextRelease = p.nextRelease, nil
		return actionHoldUntilRelease, release
	}
	if !hasFaults || exchange.Method == http.MethodGet && p.random.IntN(4) > 0 {
		return actionForward, nil
	}
	return drawElement(p.random, faultyActions), nil
}

// drawErrorStatus includes statuses that would mean a refusal if a gateway had sent them.
func (p *proxy) drawErrorStatus() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return drawElement(p.random, []int{http.StatusGatewayTimeout, http.StatusBadGateway, http.StatusRequestTimeout, http.StatusNotFound})
}

// holdRequest delivers exchange after a random delay, or at the end of the fault phase.
func (p *proxy) holdRequest(exchange Exchange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maxDelay := drawElement(p.random, []time.Duration{20 * time.Millisecond, maxShortHold, maxShortHold, maxLongHold})
	delay := drawDuration(p.random, maxDelay)
	p.heldCopies.Go(func() {
		sleepFor(p.faultPhase, delay)
		p.deliverRequest(exchange)
	})
}

// deliverRequest sends the request of exchange to its gateway, and records the completed exchange.
func (p *proxy) deliverRequest(exchange Exchange) *Exchange {
	exchange.DeliveryTime = p.recorder.getTime()
	err := p.readResponse(&exchange)
	if err != nil {
		exchange.ResponseBody = err.Error()
	}
	exchange.ResponseTime = p.recorder.getTime()
	exchange.RequestHeader = exchange.RequestHeader.Clone()
	maps.DeleteFunc(exchange.RequestHeader, func(name string, _ []string) bool { return !strings.HasPrefix(name, "Viewsync-") })
	p.recorder.addExchange(&exchange)
	return &exchange
}

func (p *proxy) readResponse(exchange *Exchange) error {
	// A delivery outlives its client, so it has a context of its own.
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	url := p.deployment.gateways[exchange.Gateway].url + exchange.URL
	var requestBody io.Reader = strings.NewReader(exchange.RequestBody)
	if strings.HasPrefix(exchange.URL, paymentStreamPath) {
		requestBody = newPausingBody(exchange.RequestBody)
	}
	request, err := http.NewRequestWithContext(ctx, exchange.Method, url, requestBody)
	if err != nil {
		return err
	}
	request.Header = exchange.RequestHeader
	transport := singleUseTransport
	if p.usesKeepAlive && request.Method == http.MethodPost && request.URL.Path == "/v1/payments" {
		transport = keepAliveTransport
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	exchange.Status = response.StatusCode
	exchange.ResponseHeader = response.Header
	exchange.ResponseBody = string(body)
	return nil
}

// singleUseTransport opens a connection for each request. It therefore never resends one, which the record would omit.
var singleUseTransport = &http.Transport{DisableKeepAlives: true, DisableCompression: true}

// keepAliveTransport gets only POST requests, which it resends only if it has written none of their bytes.
var keepAliveTransport = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}

func writeResponse(writer http.ResponseWriter, exchange *Exchange) {
	if exchange.Status == 0 {
		http.Error(writer, exchange.ResponseBody, http.StatusBadGateway)
		return
	}
	maps.Copy(writer.Header(), exchange.ResponseHeader)
	writer.WriteHeader(exchange.Status)
	_, _ = io.WriteString(writer, exchange.ResponseBody) // The write fails only if the client has gone.
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// sleepFor returns after duration, or when ctx ends.
func sleepFor(ctx context.Context, duration time.Duration) {
	_ = wait.Sleep(ctx, duration) // Callers read ctx.Err where the difference matters.
}
