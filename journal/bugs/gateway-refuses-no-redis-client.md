# A gateway past its capacity refuses no Redis client

Status: open.

It was left over from [the work on overloaded gateways](../gateway-overload.md#redis-clients), which has the figures. Redis clients that send without waiting for replies fill their sockets, and every reply is late until that backlog has been worked off. Clients that wait for their replies are served in time.

Only Go clients take turns in rounds, so only they are refused. A refusal in the gateway's router would save little, since most of a Redis command's cost comes before it. No fix has been tried.

`TestAGatewayPastItsCapacityRefusesRedisClients` shows it.
