<?php
// Relays GET and SET from StockClientsIT to phpredis, in the protocol of node-clients.js.
// Usage: php php_client.php CLUSTER HOST PORT

[, , $host, $port] = $argv;
$client = new RedisCluster(null, ["$host:$port"], 2.5, 2.5);
while (($line = fgets(STDIN)) !== false) {
    $request = json_decode($line);
    try {
        $result = $request[0] === 'set' ? $client->set($request[1], $request[2]) : $client->get($request[1]);
        $error = $client->getLastError();
        $client->clearLastError();
        $reply = $result === false && $error ? ['error' => $error] : ['result' => $result === true ? 'OK' : ($result ?: null)];
    } catch (Exception $failure) {
        $reply = ['error' => $failure->getMessage()];
    }
    echo json_encode($reply), "\n";
}
