// modbus_meter tcp|rtu: libmodbus's server on a free port, which it prints. It has 200 of each kind
// of register. Each line of its input, such as "h 3 65535", sets one.
#include <modbus.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static modbus_mapping_t* map;

static void* take_values(void* unused) {
  char table = 0;
  for (int at = 0, value = 0; scanf(" %c %d %d", &table, &at, &value) == 3;) {
    if (table == 'h') map->tab_registers[at] = value;
    if (table == 'i') map->tab_input_registers[at] = value;
    if (table == 'c') map->tab_bits[at] = value;
    if (table == 'd') map->tab_input_bits[at] = value;
    puts("set");
  }
  exit(0);
}

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  signal(SIGPIPE, SIG_IGN);
  map = modbus_mapping_new(200, 200, 200, 200);
  modbus_t* tcp = modbus_new_tcp("127.0.0.1", 0);
  modbus_t* context = strcmp(arguments[1], "rtu") ? tcp : modbus_new_rtu("unused", 9600, 'N', 8, 1);
  modbus_set_slave(context, 1);
  const int server = modbus_tcp_listen(tcp, 1);
  struct sockaddr_in place;
  socklen_t size = sizeof place;
  getsockname(server, (struct sockaddr*)&place, &size);
  printf("%d\n", ntohs(place.sin_port));
  pthread_t thread;
  pthread_create(&thread, NULL, take_values, NULL);
  for (int link = 0; (link = accept(server, NULL, NULL)) >= 0; close(link)) {
    modbus_set_socket(context, link);
    uint8_t request[MODBUS_TCP_MAX_ADU_LENGTH];
    for (int length = 0; (length = modbus_receive(context, request)) > 0;) {
      modbus_reply(context, request, length, map);
    }
  }
}
