# Each server is a cluster of one master
