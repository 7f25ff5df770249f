package frontend

import "mirova.example/viewsync/internal/protocol"

func (f *Frontend) SetConnectionLimit(limit int) {
	for _, m := range f.listMembers() {
		m.setConnectionLimit(limit)
	}
}

func (f *Frontend) CloseIdleConnectionsOnce() {
	for _, m := range f.listMembers() {
		m.closeIdleConnections()
	}
}

func (f *Frontend) CountKeyConnections(key protocol.KeyID) (count int) {
	for _, m := range f.listMembers() {
		m.closeConnections(func(c *connection) bool {
			if c.key == key {
				count++
			}
			return false
		})
	}
	return count
}
