package frontend

func (f *Frontend) SetConnectionLimit(limit int) {
	for _, m := range f.listMembers() {
		m.mutex.Lock()
		m.connectionLimit = limit
		m.mutex.Unlock()
	}
}

func (f *Frontend) CloseIdleConnectionsOnce() {
	for _, m := range f.listMembers() {
		m.closeIdleConnections()
	}
}
