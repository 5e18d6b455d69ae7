<!-- Silent by default. The trace option adds an appender that shows simulated time. -->
<configuration>
  <root level="OFF"/>
</configuration>
