package auth

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
)

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// ExposedError refuses a port beyond loopback that has no credentials.
type ExposedError struct {
	Addr string
	Role Role
	Flag string // It names the role's folder.
}

func (e *ExposedError) Error() string {
	return fmt.Sprintf("refusing to listen on %q without credentials, since other machines could reach it.\n"+
		"Run \"cascade init\" once with the cluster's hosts, copy %s/%s to this machine, and name that folder with %s",
		e.Addr, DefaultDir, e.Role, e.Flag)
}

// requireLoopback resolves each address as net.Listen will.
func requireLoopback(role Role, listen []string) error {
	for _, addr := range listen {
		resolved, err := net.ResolveTCPAddr("tcp", addr)
		if err != nil {
			return fmt.Errorf("cannot listen on %q: %w", addr, err)
		}
		if !resolved.IP.IsLoopback() {
			return &ExposedError{Addr: addr, Role: role, Flag: "--credentials"}
		}
	}
	return nil
}

// hostsOf returns the names and IP addresses by which clients may reach a server.
func hostsOf(advertise string, listen []string) []string {
	machine, _ := os.Hostname()
	hosts := []string{advertise, machine, "localhost", "127.0.0.1", "::1"}
	for _, addr := range listen {
		host, _, _ := net.SplitHostPort(addr) // The listener reports a bad address.
		if host != "" && !net.ParseIP(host).IsUnspecified() {
			hosts = append(hosts, host)
			continue
		}
		interfaces, _ := net.InterfaceAddrs()
		for _, own := range interfaces {
			if network, ok := own.(*net.IPNet); ok {
				hosts = append(hosts, network.IP.String())
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
