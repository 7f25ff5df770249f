package transport

import (
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
)

// process is a process that has connected with a peer's key.
type process struct {
	id       uint64
	address  string
	software *handshake.Software
}

// recordHello reports whether a second process holds the peer's key. A restart replaces a process for
// good, so one that returns after it was replaced is running beside the other.
func (p *peer) recordHello(hello *handshake.Hello, connection *link.Connection) (isKeyShared bool) {
	sender := process{hello.ProcessID, connection.RemoteAddress(), &hello.Software}
	p.mutex.Lock()
	other := p.process
	if sender.id != other.id {
		isKeyShared = sender.id == p.previousProcessID
		p.process, p.previousProcessID = sender, other.id
	}
	p.mutex.Unlock()
	if isKeyShared {
		p.sharedKeyWarnings.Do(func() {
			p.transport.Logger.Error("two processes use the key of one peer", "peer", p.id, "address", sender.address, "other_address", other.address)
		})
	} else if hello.IsKeyShared {
		p.sharedKeyWarnings.Do(func() {
			p.transport.Logger.Error("a peer reports that two processes use the key of this replica; stop one of them", "peer", p.id)
		})
	}
	return isKeyShared
}
