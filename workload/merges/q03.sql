FROM partials
