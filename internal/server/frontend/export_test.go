package frontend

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
