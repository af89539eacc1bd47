package auth

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// nodePorts are for other nodes, for Redis clients and for HTTP.
const nodePorts = 3

// Advertised is where others reach a server. The zero value means where it listens.
type Advertised struct {
	Host string
	// Ports stand for the first of a node's three, or for all of them, if those are mapped.
	Ports []string
}

// ParseAdvertised reads the flag --advertise, which may be empty.
func ParseAdvertised(text string) (Advertised, error) {
	if text == "" {
		return Advertised{}, nil
	}
	a := Advertised{Host: text}
	if host, ports, err := net.SplitHostPort(text); err == nil {
		a = Advertised{host, strings.Split(ports, ",")}
	} else if host, _, err := net.SplitHostPort(text + ":"); err == nil { // It takes the brackets off.
		a.Host = host
	}
	if err := a.check(); err != nil {
		return a, fmt.Errorf("--advertise %q cannot work: %w; give HOST, HOST:PORT or HOST:PORT,RESP_PORT,HTTP_PORT", text, err)
	}
	return a, nil
}

func (a Advertised) check() error {
	for _, port := range a.Ports {
		if strings.HasPrefix(port, "//") {
			return errors.New("it is a URL")
		} else if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
			return fmt.Errorf("%q is not a port from 1 to 65535", port)
		}
	}
	name := strings.TrimSuffix(a.Host, ".")
	ip, err := netip.ParseAddr(a.Host)
	switch ip = ip.Unmap(); {
	case len(a.Ports) > 1 && len(a.Ports) != nodePorts:
		return fmt.Errorf("it has %d ports", len(a.Ports))
	case err != nil && (!hostPattern.MatchString(name) || strings.Contains(name, ".") && strings.Trim(name, "0123456789.") == ""):
		return fmt.Errorf("%q is neither a host name nor an IP address", a.Host)
	case err == nil && !ip.IsGlobalUnicast() && !ip.IsLoopback() && !ip.IsLinkLocalUnicast():
		return fmt.Errorf("%s is not the address of one machine", ip)
	}
	return nil
}
