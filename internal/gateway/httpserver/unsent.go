package httpserver

import (
	"container/list"
	"net/http"
	"sync"
	"time"
)

const (
	// maxUnchargedResponseSize is part of the memory of each connection.
	maxUnchargedResponseSize = 16 << 10
	// maxKernelUnsentSize keeps the rest of an unread response out of the kernel, where no budget would count it.
	maxKernelUnsentSize = 32 << 10
)

// unsentResponses bounds the memory of the responses that are being written. No response waits for another: beyond
// maxSize, the oldest write is aborted, which closes its connection. Its caller then has an unknown outcome.
type unsentResponses struct {
	maxSize int

	mutex sync.Mutex
	// writes holds each *unsentResponse that has not been aborted, oldest first. size is their total.
	writes list.List
	size   int
}

type unsentResponse struct {
	writer http.ResponseWriter
	// size is 0 once the response has been removed.
	size int
}

// writeBody charges body while write runs, which sends it to writer.
func (u *unsentResponses) writeBody(writer http.ResponseWriter, body []byte, write func() (int, error)) (int, error) {
	element := u.addResponse(&unsentResponse{writer: writer, size: cap(body)})
	defer func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.removeResponse(element)
	}()
	return write()
}

func (u *unsentResponses) addResponse(added *unsentResponse) *list.Element {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.size += added.size
	for u.size > u.maxSize && u.writes.Len() > 0 {
		oldest := u.removeResponse(u.writes.Front())
		_ = http.NewResponseController(oldest.writer).SetWriteDeadline(time.Unix(1, 0)) // It fails only if the connection is closed.
	}
	return u.writes.PushBack(added)
}

// removeResponse needs the mutex. It may be repeated.
func (u *unsentResponses) removeResponse(element *list.Element) *unsentResponse {
	removed := u.writes.Remove(element).(*unsentResponse)
	u.size -= removed.size
	removed.size = 0
	return removed
}
