package soak

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/server"
)

// Clock is a time of day that runs Factor times as fast as the machine's from Origin, in Unix nanoseconds.
type Clock struct {
	Origin int64
	Factor float64
}

func (c Clock) readTime() time.Time {
	origin := time.Unix(0, c.Origin).UTC()
	return origin.Add(time.Duration(float64(time.Since(origin)) * c.Factor))
}

// NewInterceptor is a server.InterceptorFactory that replaces a replica's wall and boot clocks and nothing else.
func (c Clock) NewInterceptor(inner environment.Environment, _ protocol.Identity) (server.Interceptor, error) {
	return clockInterceptor{inner, c}, nil
}

type clockInterceptor struct {
	environment.Environment
	clock Clock
}

func (i clockInterceptor) ReadWallClock() protocol.Timestamp {
	return protocol.Timestamp(i.clock.readTime().UnixNano())
}

func (i clockInterceptor) ReadBootClock() time.Duration {
	return i.clock.readTime().Sub(time.Unix(0, i.clock.Origin))
}

func (clockInterceptor) Start(func([]*protocol.Request) (int, error))           {}
func (clockInterceptor) AcceptMessage(protocol.MemberID, protocol.Message) bool { return true }
func (clockInterceptor) IsForgingReplies() bool                                 { return false }
func (clockInterceptor) ForgeReplies([]*protocol.Request) []protocol.Reply      { return nil }
